package io.arimadb.coordinator.fit;

import io.arimadb.coordinator.layout.SeriesDefects;
import io.arimadb.model.diagnostics.CorrelogramLag;
import io.arimadb.model.forecast.Accuracy;
import io.arimadb.model.forecast.BacktestResult;
import io.arimadb.model.forecast.ForecastStep;
import io.arimadb.model.forecast.Forecaster;
import io.arimadb.model.forecast.RecentVariance;
import io.arimadb.rpc.chunk.GridMessages;
import io.arimadb.rpc.proto.AnalysisResponse;
import io.arimadb.rpc.proto.AnalysisResult;
import io.arimadb.rpc.search.AnalysisMessages;
import io.arimadb.storage.ColumnType;
import java.util.List;

/** Converts between the messages of {@code analysis.proto} and the results that they carry. */
final class AnalysisResults {
    private AnalysisResults() {}

    static AnalysisResponse toResponse(Forecast forecast, RecentVariance recentVariance) {
        return AnalysisMessages.toResponse(
                new Forecaster.PooledForecast(forecast.steps(), recentVariance),
                forecast.timeColumnType(),
                forecast.lastKey(),
                forecast.grid(),
                forecast.schedule());
    }

    static AnalysisResponse toResponse(BacktestResult backtest) {
        return AnalysisMessages.toResponse(backtest);
    }

    static AnalysisResponse toResponse(List<CorrelogramLag> lags) {
        AnalysisResponse.Builder response = AnalysisResponse.newBuilder();
        AnalysisResult.Correlogram.Builder message = response.getResultBuilder().getCorrelogramBuilder();
        for (CorrelogramLag lag : lags) {
            message.addLagsBuilder()
                    .setLag(lag.lag())
                    .setAcf(lag.acf())
                    .setPacf(lag.pacf())
                    .setStandardError(lag.standardError())
                    .setLjungBox(lag.ljungBox())
                    .setDegreesOfFreedom(lag.degreesOfFreedom())
                    .setPValue(lag.pValue());
        }
        return response.build();
    }

    static AnalysisResponse toResponse(SeriesDefects defects) {
        return AnalysisMessages.toResponse(defects.earliest(), defects.gapCount(), defects.duplicateCount());
    }

    static SeriesDefects toDefects(AnalysisResult.Defects message) {
        return new SeriesDefects(
                message.getEarliestList().stream().map(GridMessages::toDefect).toList(),
                message.getGapCount(),
                message.getDuplicateCount());
    }

    static Forecast toForecast(AnalysisResult.Forecast message) {
        return new Forecast(
                ColumnType.fromCode(message.getTimeTypeCode()),
                message.getLastKey(),
                GridMessages.toGrid(message.getGrid()),
                message.hasSchedule() ? GridMessages.toSchedule(message.getSchedule()) : null,
                message.getStepsList().stream()
                        .map(step -> new ForecastStep(
                                step.getStep(),
                                step.getForecast(),
                                step.getStandardError(),
                                step.getLowerBound(),
                                step.getUpperBound()))
                        .toList());
    }

    static BacktestResult toBacktest(AnalysisResult.Backtest message) {
        return new BacktestResult(
                message.getOriginCount(),
                message.getStepCount(),
                message.getReadingCount(),
                toAccuracy(message.getModel()),
                message.getCoverage(),
                message.getRecentOriginCount(),
                message.getNaivePeriod(),
                toAccuracy(message.getNaive()),
                message.getGroupsList().stream()
                        .map(group -> new BacktestResult.Group(
                                group.getOrigin(), group.getStep(), group.getFirstKey(), toBacktest(group.getScores())))
                        .toList());
    }

    static List<CorrelogramLag> toCorrelogram(AnalysisResult.Correlogram message) {
        return message.getLagsList().stream()
                .map(lag -> new CorrelogramLag(
                        lag.getLag(),
                        lag.getAcf(),
                        lag.getPacf(),
                        lag.getStandardError(),
                        lag.getLjungBox(),
                        lag.getDegreesOfFreedom(),
                        lag.getPValue()))
                .toList();
    }

    private static Accuracy toAccuracy(AnalysisResult.Accuracy message) {
        return new Accuracy(message.getMape(), message.getMae(), message.getRmse());
    }
}
