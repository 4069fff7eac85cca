package io.arimadb.rpc.search;

import com.google.common.collect.Lists;
import io.arimadb.common.ArimadbException;
import io.arimadb.model.forecast.Accuracy;
import io.arimadb.model.forecast.Backtest;
import io.arimadb.model.forecast.BacktestResult;
import io.arimadb.model.forecast.ForecastStep;
import io.arimadb.model.forecast.Forecaster;
import io.arimadb.model.forecast.VarianceMode;
import io.arimadb.model.gaps.Defect;
import io.arimadb.model.grid.Schedule;
import io.arimadb.model.readings.TimeGrid;
import io.arimadb.rpc.chunk.GridMessages;
import io.arimadb.rpc.proto.AnalysisRequest;
import io.arimadb.rpc.proto.AnalysisResponse;
import io.arimadb.rpc.proto.AnalysisResult;
import io.arimadb.storage.ColumnType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Builds the responses of the analyses that both workers and coordinators compute. */
public final class AnalysisMessages {
    private AnalysisMessages() {}

    /** @param lastKey the time of the reading after which {@code forecast} starts */
    public static AnalysisResponse toResponse(
            Forecaster.PooledForecast forecast,
            ColumnType timeType,
            long lastKey,
            TimeGrid grid,
            @Nullable Schedule schedule) {
        AnalysisResponse.Builder response = AnalysisResponse.newBuilder();
        AnalysisResult.Forecast.Builder message = response.getResultBuilder()
                .getForecastBuilder()
                .setTimeTypeCode(timeType.getCode())
                .setLastKey(lastKey)
                .setRecentVariance(StoredFits.toMessage(forecast.recentVariance()))
                .setGrid(GridMessages.toMessage(grid));
        if (schedule != null) {
            message.setSchedule(GridMessages.toMessage(schedule));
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

    public static AnalysisRequest.Backtest toMessage(Backtest backtest, VarianceMode varianceMode) {
        return AnalysisRequest.Backtest.newBuilder()
                .setHorizon(AnalysisRequest.Horizon.newBuilder()
                        .setStepCount(backtest.stepCount())
                        .setLevel(backtest.level()))
                .setOriginCount(backtest.originCount())
                .setNaivePeriod(backtest.naivePeriod())
                .setVarianceMode(varianceMode.name())
                .setGrouping(
                        backtest.grouping() == Backtest.Grouping.NONE
                                ? ""
                                : backtest.grouping().name())
                .build();
    }

    public static Backtest toBacktest(AnalysisRequest.Backtest message) {
        return new Backtest(
                message.getHorizon().getStepCount(),
                message.getOriginCount(),
                message.getHorizon().getLevel(),
                message.getNaivePeriod(),
                message.getGrouping().isEmpty()
                        ? Backtest.Grouping.NONE
                        : Backtest.Grouping.valueOf(message.getGrouping()));
    }

    public static AnalysisResponse toResponse(BacktestResult backtest) {
        return AnalysisResponse.newBuilder()
                .setResult(AnalysisResult.newBuilder().setBacktest(toMessage(backtest)))
                .build();
    }

    private static AnalysisResult.Backtest.Builder toMessage(BacktestResult backtest) {
        return AnalysisResult.Backtest.newBuilder()
                .setOriginCount(backtest.originCount())
                .setStepCount(backtest.stepCount())
                .setReadingCount(backtest.readingCount())
                .setModel(toMessage(backtest.model()))
                .setCoverage(backtest.coverage())
                .setRecentOriginCount(backtest.recentOriginCount())
                .setNaivePeriod(backtest.naivePeriod())
                .setNaive(toMessage(backtest.naive()))
                .addAllGroups(Lists.transform(
                        backtest.groups(),
                        group -> AnalysisResult.BacktestGroup.newBuilder()
                                .setOrigin(group.origin())
                                .setStep(group.step())
                                .setFirstKey(group.firstKey())
                                .setScores(toMessage(group.scores()))
                                .build()));
    }

    public static AnalysisResponse toResponse(List<Defect> earliestDefects, long gapCount, long duplicateCount) {
        AnalysisResponse.Builder response = AnalysisResponse.newBuilder();
        response.getResultBuilder()
                .getDefectsBuilder()
                .addAllEarliest(Lists.transform(earliestDefects, GridMessages::toMessage))
                .setGapCount(gapCount)
                .setDuplicateCount(duplicateCount);
        return response.build();
    }

    public static AnalysisResponse toResponse(ArimadbException failure) {
        return AnalysisResponse.newBuilder()
                .setErrorCode(failure.getCode().name())
                .setErrorMessage(failure.getMessage())
                .build();
    }

    private static AnalysisResult.Accuracy.Builder toMessage(Accuracy accuracy) {
        return AnalysisResult.Accuracy.newBuilder()
                .setMape(accuracy.mape())
                .setMae(accuracy.mae())
                .setRmse(accuracy.rmse());
    }
}
