package io.arimadb.coordinator.fit;

import com.google.common.primitives.Doubles;
import com.google.protobuf.InvalidProtocolBufferException;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.model.FittedModel;
import io.arimadb.model.Order;
import io.arimadb.rpc.proto.FitOutcome;
import io.arimadb.rpc.proto.StoredFit;
import io.arimadb.rpc.proto.StoredPass;
import java.time.Duration;

/** Converts between fit results and their stored messages. */
final class StoredFits {
    private StoredFits() {}

    static StoredFit toMessage(FitResult result) {
        FittedModel model = result.model();
        return StoredFit.newBuilder()
                .addAllCoefficients(Doubles.asList(model.coefficients()))
                .addAllStandardErrors(Doubles.asList(model.standardErrors()))
                .setRowCount(model.rowCount())
                .setSumOfSquares(model.sumOfSquares())
                .setAtBoundary(model.atBoundary())
                .setIterationCount(model.iterationCount())
                .setPassCount(model.passCount())
                .addAllLastValues(Doubles.asList(model.lastValues()))
                .addAllLastResiduals(Doubles.asList(model.lastResiduals()))
                .setGapCount(result.gapCount())
                .setChunkCount(result.chunkCount())
                .setBytesRedistributed(result.bytesRedistributed())
                .setLastKey(result.lastKey())
                .setKeyStep(result.keyStep())
                .build();
    }

    static FitResult toResult(Order order, StoredFit fit) {
        FittedModel model = new FittedModel(
                order,
                Doubles.toArray(fit.getCoefficientsList()),
                Doubles.toArray(fit.getStandardErrorsList()),
                fit.getRowCount(),
                fit.getSumOfSquares(),
                fit.getAtBoundary(),
                fit.getIterationCount(),
                fit.getPassCount(),
                Doubles.toArray(fit.getLastValuesList()),
                Doubles.toArray(fit.getLastResidualsList()));
        return new FitResult(
                model,
                fit.getGapCount(),
                fit.getChunkCount(),
                fit.getBytesRedistributed(),
                fit.getLastKey(),
                fit.getKeyStep());
    }

    static IterationRow toIterationRow(long fitId, long searchId, StoredPass pass) {
        return new IterationRow(
                fitId,
                searchId,
                pass.getPass(),
                pass.getIteration(),
                pass.getChunkCount(),
                pass.getRowCount(),
                pass.getRetryCount(),
                pass.getSumOfSquares(),
                pass.getBoundaryMismatch(),
                Duration.ofNanos(pass.getDurationNanos()));
    }

    static StoredFit parseOutcome(FitOutcome outcome) {
        try {
            return StoredFit.parseFrom(outcome.getResult());
        } catch (InvalidProtocolBufferException e) {
            throw new ArimadbException(
                    ErrorCode.DATA_CORRUPTED,
                    "the stored result of fit_id %d is unreadable".formatted(outcome.getFitId()),
                    e);
        }
    }
}
