package io.arimadb.rpc.search;

import io.arimadb.rpc.proto.FitTallyMessage;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Counts what a query such as {@code WHERE rank = 1} would hide in the fits of many series. Thread-safe. */
public final class FitTally {
    private final SeriesOccurrences failedSeries = new SeriesOccurrences();
    private final SeriesOccurrences partlyFailedSeries = new SeriesOccurrences();
    private final SeriesOccurrences warnedSeries = new SeriesOccurrences();
    private long seriesCount;
    private long fitCount;

    public synchronized void addSeries(SeriesFits series) {
        seriesCount++;
        fitCount += series.fits().size();
        FitValues best = series.fits().get(series.getModelIndex());
        series.fits().stream()
                .filter(fit -> fit.error() != null)
                .findFirst()
                .ifPresent(fit -> (best.error() == null ? partlyFailedSeries : failedSeries)
                        .addSeries(series.seriesId(), "%s failed: %s".formatted(fit.formatOrder(), fit.error())));
        Optional.ofNullable(best.getWarning()).ifPresent(warning -> warnedSeries.addSeries(series.seriesId(), warning));
    }

    public synchronized void addAll(FitTallyMessage other) {
        seriesCount += other.getSeriesCount();
        fitCount += other.getFitCount();
        failedSeries.addAll(other.getFailedSeries());
        partlyFailedSeries.addAll(other.getPartlyFailedSeries());
        warnedSeries.addAll(other.getWarnedSeries());
    }

    public synchronized List<String> formatWarnings() {
        return Stream.of(
                        failedSeries.formatWarning(seriesCount, "no model"),
                        partlyFailedSeries.formatWarning(seriesCount, "orders that failed"),
                        warnedSeries.formatWarning(seriesCount, "a warning"))
                .flatMap(Optional::stream)
                .toList();
    }

    public synchronized FitTallyMessage toMessage() {
        return FitTallyMessage.newBuilder()
                .setSeriesCount(seriesCount)
                .setFitCount(fitCount)
                .setFailedSeries(failedSeries.toMessage())
                .setPartlyFailedSeries(partlyFailedSeries.toMessage())
                .setWarnedSeries(warnedSeries.toMessage())
                .build();
    }
}
