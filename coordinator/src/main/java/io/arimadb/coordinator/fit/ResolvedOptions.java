package io.arimadb.coordinator.fit;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.Search;
import io.arimadb.coordinator.layout.SeriesDescriptor;
import io.arimadb.model.Order;
import io.arimadb.model.draw.GapSampler;
import io.arimadb.model.grid.GridOptions;
import io.arimadb.model.readings.OnGap;
import io.arimadb.rpc.proto.SearchDefinition;
import io.arimadb.rpc.proto.StoredFit;
import io.arimadb.rpc.search.StoredFits;
import java.time.ZoneOffset;
import java.util.List;

/**
 * The options of a stored search as they were resolved at its submission, whatever the defaults are now. Releases before
 * 0.3.0 stored only the given options, so their defaults are kept here.
 */
final class ResolvedOptions {
    private final Search search;
    private final List<StoredFit> completeFits;
    /** The complete fits of a release that may have had other rows or drawn other values. */
    private final List<StoredFit> completeLegacyFits;

    ResolvedOptions(Search search) {
        this.search = search;
        boolean isResolved = search.definition().getResolvedOnGapCount() > 0;
        completeFits = search.outcomesByFitId().values().stream()
                .filter(outcome -> outcome.getErrorCode().isEmpty())
                .map(StoredFits::parseOutcome)
                .toList();
        completeLegacyFits = completeFits.stream()
                .filter(fit -> !isResolved || (!fit.hasSums() && fit.getDrawVersion() != GapSampler.VERSION))
                .toList();
    }

    /**
     * Returns what the fit with {@code fitId} and {@code order} reads of the search's {@code series}. Releases up to 0.5.2 guessed the zone and more grids,
     * so their searches fail where a new one in UTC would.
     */
    SeriesDescriptor resolveSeries(SeriesDescriptor series, long fitId, Order order) {
        GridOptions grid = series.grid();
        boolean isLegacy = grid.zone() == null && search.definition().getEstimatorVersion() == 0;
        return series.withGrid(
                        isLegacy ? new GridOptions(ZoneOffset.UTC, false, null, null, true, grid.version()) : grid)
                .withOnGap(getOnGap(fitId))
                .resolveFor(order);
    }

    OnGap getOnGap(long fitId) {
        SearchDefinition definition = search.definition();
        if (definition.getResolvedOnGapCount() > 0) {
            return OnGap.valueOf(definition.getResolvedOnGap(Math.toIntExact(fitId - search.firstFitId())));
        }
        if (definition.hasOnGap()) {
            return OnGap.valueOf(definition.getOnGap());
        }
        if (Order.parse(search.getOrder(fitId)).isSeasonal()) {
            return OnGap.ERROR;
        }
        // Only a fit of 0.1.0 has no grid. Without one, the search gets the default of 0.2.0 for all its fits.
        return completeLegacyFits.stream().allMatch(StoredFit::hasGrid) ? OnGap.BRIDGE : OnGap.IGNORE;
    }

    /** Throws if an earlier release, which may have inferred another time grid, fitted other rows or values than {@code fit}. */
    void checkSameRows(StoredFit fit) {
        boolean fillsGaps = OnGap.valueOf(fit.getOnGap()) != OnGap.IGNORE;
        for (StoredFit earlier : completeLegacyFits) {
            if (fit.getRowCount() != earlier.getRowCount()
                    || (fillsGaps && earlier.hasGrid() && fit.getGapCount() != earlier.getGapCount())) {
                throw new ArimadbException(
                        ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        ("search_id %d began before an upgrade, on %d rows with %d gaps, but this release finds %d rows"
                                        + " with %d gaps; submit the search again")
                                .formatted(
                                        search.id(),
                                        earlier.getRowCount(),
                                        earlier.getGapCount(),
                                        fit.getRowCount(),
                                        fit.getGapCount()));
            }
            if (earlier.getOnGap().equals(OnGap.DRAW.name())
                    && earlier.getGapCount() > 0
                    && earlier.getDrawVersion() != fit.getDrawVersion()) {
                throw new ArimadbException(
                        ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        ("search_id %d began before an upgrade, and this release draws other values for its %d gaps;"
                                        + " submit the search again")
                                .formatted(search.id(), earlier.getGapCount()));
            }
        }
        // Without a warning, a fit has every row and fills none.
        if (completeFits.stream()
                .anyMatch(earlier -> earlier.hasGrid()
                        && !earlier.getGrid().equals(fit.getGrid())
                        && !(earlier.getWarning().isEmpty() && fit.getWarning().isEmpty()))) {
            throw new ArimadbException(
                    ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "search_id %d began before an upgrade, and this release finds another time grid; submit the search again"
                            .formatted(search.id()));
        }
    }
}
