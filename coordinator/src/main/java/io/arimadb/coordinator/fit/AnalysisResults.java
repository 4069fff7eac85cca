package io.arimadb.coordinator.fit;

import com.google.common.collect.Lists;
import io.arimadb.coordinator.layout.SeriesDefects;
import io.arimadb.model.diagnostics.CorrelogramLag;
import io.arimadb.model.forecast.Accuracy;
import io.arimadb.model.forecast.BacktestResult;
import io.arimadb.model.forecast.ForecastStep;
import io.arimadb.model.forecast.RecentVariance;
import io.arimadb.rpc.chunk.GridMessages;
import io.arimadb.rpc.proto.AnalysisResponse;
import io.arimadb.rpc.proto.AnalysisResult;
import io.arimadb.rpc.search.StoredFits;
import io.arimadb.storage.ColumnType;
import java.util.List;

/** Converts between the messages of {@code analysis.proto} and the results that they carry. */
final class AnalysisResults {
    private AnalysisResults() {}

    static AnalysisResponse toResponse(Forecast forecast, RecentVariance recentVariance) {
        AnalysisResponse.Builder response = AnalysisResponse.newBuilder();
        AnalysisResult.Forecast.Builder message = response.getResultBuilder()
                .getForecastBuilder()
                .setTimeTypeCode(forecast.timeColumnType().getCode())
                .setLastKey(forecast.lastKey())
                .setRecentVariance(StoredFits.toMessage(recentVariance))
                .setGrid(GridMessages.toMessage(forecast.grid()));
        if (forecast.schedule() != null) {
            message.setSchedule(GridMessages.toMessage(forecast.schedule()));
        }
        for (ForecastStep step : forecast.steps()) {
            message.addStepsBuilder()
                    .setStep(step.step())
                    .setForecast(step.forecast())
                    .setStandardError(step.standardError())
                    .setLowerBound(step.lowerBound())
                    .setUpperBound(step.upperBound());
        }
        return response.build();
    }

    static AnalysisResponse toResponse(BacktestResult backtest) {
        AnalysisResponse.Builder response = AnalysisResponse.newBuilder();
        response.getResultBuilder()
                .getBacktestBuilder()
                .setOriginCount(backtest.originCount())
                .setStepCount(backtest.stepCount())
                .setReadingCount(backtest.readingCount())
                .setModel(toMessage(backtest.model()))
                .setCoverage(backtest.coverage())
                .setRecentOriginCount(backtest.recentOriginCount())
                .setNaivePeriod(backtest.naivePeriod())
                .setNaive(toMessage(backtest.naive()));
        return response.build();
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
        AnalysisResponse.Builder response = AnalysisResponse.newBuilder();
        response.getResultBuilder()
                .getDefectsBuilder()
                .addAllEarliest(Lists.transform(defects.earliest(), GridMessages::toMessage))
                .setGapCount(defects.gapCount())
                .setDuplicateCount(defects.duplicateCount());
        return response.build();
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
                toAccuracy(message.getNaive()));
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

    private static AnalysisResult.Accuracy.Builder toMessage(Accuracy accuracy) {
        return AnalysisResult.Accuracy.newBuilder()
                .setMape(accuracy.mape())
                .setMae(accuracy.mae())
                .setRmse(accuracy.rmse());
    }

    private static Accuracy toAccuracy(AnalysisResult.Accuracy message) {
        return new Accuracy(message.getMape(), message.getMae(), message.getRmse());
    }
}
