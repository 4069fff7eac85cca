package io.arimadb.rpc.search;

import com.google.common.base.Strings;
import com.google.common.primitives.Doubles;
import com.google.common.primitives.ImmutableDoubleArray;
import com.google.protobuf.InvalidProtocolBufferException;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.model.EstimatorVersion;
import io.arimadb.model.FitSums;
import io.arimadb.model.FittedModel;
import io.arimadb.model.Order;
import io.arimadb.model.RegressionEstimate;
import io.arimadb.model.draw.GapSampler;
import io.arimadb.model.forecast.FilteredState;
import io.arimadb.model.forecast.RecentVariance;
import io.arimadb.model.rank.RankScores;
import io.arimadb.model.readings.OnGap;
import io.arimadb.model.readings.TimeGrid;
import io.arimadb.model.search.FitResult;
import io.arimadb.model.search.FittedRows;
import io.arimadb.rpc.chunk.GridMessages;
import io.arimadb.rpc.proto.FitOutcome;
import io.arimadb.rpc.proto.RecentVarianceMessage;
import io.arimadb.rpc.proto.StoredFit;

/** Converts between fit results and their stored messages. */
public final class StoredFits {
    private StoredFits() {}

    public static StoredFit toMessage(FitResult result) {
        FittedModel model = result.model();
        FittedRows rows = result.rows();
        StoredFit.Builder fit = StoredFit.newBuilder()
                .addAllCoefficients(Doubles.asList(model.coefficients()))
                .addAllStandardErrors(Doubles.asList(model.standardErrors()))
                .setRowCount(model.rowCount())
                .setSumOfSquares(model.sumOfSquares())
                .setSums(StoredFit.Sums.newBuilder()
                        .setLogDeterminant(model.sums().logDeterminant())
                        .setResidualCount(model.sums().residualCount())
                        .setObservationCount(model.sums().observationCount()))
                .setAtBoundary(model.atBoundary())
                .setIterationCount(model.iterationCount())
                .setPassCount(model.passCount())
                .addAllLastValues(Doubles.asList(model.lastValues()))
                .addAllLastResiduals(Doubles.asList(model.lastResiduals()))
                .addAllRegressorCoefficients(Doubles.asList(model.regression().coefficients()))
                .addAllRegressorStandardErrors(Doubles.asList(model.regression().standardErrors()))
                .setEstimatorVersion(model.version().toMessage())
                .putAllRankScores(result.rankScores().scoresByStartRow())
                .setGapCount(rows.gapCount())
                .setChunkCount(result.chunkCount())
                .setBytesRedistributed(result.bytesRedistributed())
                .setLastKey(rows.lastKey())
                .setMergedSeriesCount(rows.mergedSeriesCount())
                .setHasFirstAndFifteenth(rows.hasFirstAndFifteenth())
                .setKeyStep(rows.grid().step());
        if (rows.onGap() != null) {
            fit.setGrid(GridMessages.toMessage(rows.grid()))
                    .setOnGap(rows.onGap().name())
                    .setReadingCount(rows.readingCount())
                    .setTimeInterval(Strings.nullToEmpty(rows.interval()))
                    .setWarning(rows.warning());
        }
        if (rows.onGap() == OnGap.DRAW) {
            fit.setDrawVersion(GapSampler.VERSION);
        }
        if (rows.schedule() != null) {
            fit.setSchedule(GridMessages.toMessage(rows.schedule()));
        }
        if (result.endState() != null) {
            fit.addAllStateContributions(Doubles.asList(result.endState().contributions()))
                    .addAllGapVariances(Doubles.asList(result.endState().gapVariances()));
        }
        if (result.recentVariance() != null) {
            fit.setRecentVariance(toMessage(result.recentVariance()));
        }
        return fit.build();
    }

    public static FitResult toResult(Order order, StoredFit fit) {
        FittedModel model = new FittedModel(
                order,
                Doubles.toArray(fit.getCoefficientsList()),
                Doubles.toArray(fit.getStandardErrorsList()),
                fit.getRowCount(),
                toSums(order, fit),
                fit.getAtBoundary(),
                fit.getIterationCount(),
                fit.getPassCount(),
                Doubles.toArray(fit.getLastValuesList()),
                Doubles.toArray(fit.getLastResidualsList()),
                new RegressionEstimate(
                        Doubles.toArray(fit.getRegressorCoefficientsList()),
                        Doubles.toArray(fit.getRegressorStandardErrorsList())),
                EstimatorVersion.fromMessage(fit.getEstimatorVersion()));
        FilteredState endState = fit.getGapVariancesCount() == 0
                ? null
                : new FilteredState(
                        Doubles.toArray(fit.getStateContributionsList()), Doubles.toArray(fit.getGapVariancesList()));
        return new FitResult(
                model,
                new RankScores(fit.getRankScoresMap()),
                toRows(fit),
                endState,
                fit.hasRecentVariance() ? toRecentVariance(fit.getRecentVariance()) : null,
                fit.getChunkCount(),
                fit.getBytesRedistributed());
    }

    private static FitSums toSums(Order order, StoredFit fit) {
        return fit.hasSums()
                ? new FitSums(
                        fit.getSumOfSquares(),
                        fit.getSums().getLogDeterminant(),
                        fit.getSums().getResidualCount(),
                        fit.getSums().getObservationCount())
                : FitSums.ofCompleteRows(order, fit.getRowCount(), fit.getSumOfSquares());
    }

    public static FittedRows toRows(StoredFit fit) {
        boolean hasGrid = fit.hasGrid();
        return new FittedRows(
                hasGrid ? GridMessages.toGrid(fit.getGrid()) : TimeGrid.createIrregular(fit.getKeyStep()),
                fit.hasSchedule() ? GridMessages.toSchedule(fit.getSchedule()) : null,
                Strings.emptyToNull(fit.getTimeInterval()),
                hasGrid ? OnGap.valueOf(fit.getOnGap()) : null,
                fit.getLastKey(),
                hasGrid ? fit.getReadingCount() : fit.getRowCount(),
                fit.getGapCount(),
                fit.getWarning(),
                fit.getMergedSeriesCount(),
                fit.getHasFirstAndFifteenth());
    }

    public static RecentVarianceMessage toMessage(RecentVariance variance) {
        return RecentVarianceMessage.newBuilder()
                .addAllRatios(variance.ratios().asList())
                .addAllQuantiles(variance.quantiles().asList())
                .setResidualCount(variance.residualCount())
                .build();
    }

    public static RecentVariance toRecentVariance(RecentVarianceMessage message) {
        return new RecentVariance(
                ImmutableDoubleArray.copyOf(message.getRatiosList()),
                ImmutableDoubleArray.copyOf(message.getQuantilesList()),
                message.getResidualCount());
    }

    public static StoredFit parseOutcome(FitOutcome outcome) {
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
