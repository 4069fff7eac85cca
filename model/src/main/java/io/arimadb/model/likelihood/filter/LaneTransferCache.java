package io.arimadb.model.likelihood.filter;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.ImmutableDoubleArray;
import io.arimadb.model.kernel.Precision;
import io.arimadb.model.likelihood.LikelihoodSpec;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.NextPassCache;
import io.arimadb.model.series.TaskInput;
import java.util.List;
import java.util.Optional;

/** Carries the transfers of a chunk's lanes from zero, from the first pass of a scan to its second. That saves the second a third of its time. */
record LaneTransferCache(ChunkValues chunk, FilterModel model, TaskInput input) {
    private static final int ROWS_PER_ELEMENT = 32;

    private record Key(
            LikelihoodSpec spec,
            ImmutableDoubleArray coefficients,
            Precision precision,
            long firstRowIndex,
            ImmutableDoubleArray history,
            List<Byte> historyMask)
            implements NextPassCache.Key {
        @Override
        public int countElements() {
            return coefficients.length() + 2 * history.length();
        }
    }

    Optional<List<Transfer>> removeTransfers() {
        Boundary zero = Boundary.createZero(model.shape.getSize());
        return Optional.ofNullable(new NextPassCache(chunk, ROWS_PER_ELEMENT).removeArrays(createKey()))
                .map(arrays -> arrays.stream()
                        .map(array -> Transfer.unpack(zero, model.precision.decodeNumbers(array)))
                        .toList());
    }

    void offerTransfers(List<Transfer> transfers) {
        new NextPassCache(chunk, ROWS_PER_ELEMENT)
                .offerArrays(
                        createKey(),
                        transfers.stream()
                                .map(transfer -> model.precision.encodeNumbers(transfer.pack()))
                                .toList());
    }

    private Key createKey() {
        return new Key(
                model.spec,
                ImmutableDoubleArray.copyOf(Precision.COMPENSATED.encodeNumbers(model.expanded.getCoefficients())),
                model.precision,
                input.firstRowIndex(),
                ImmutableDoubleArray.copyOf(input.history()),
                Bytes.asList(input.historyRows().mask()));
    }
}
