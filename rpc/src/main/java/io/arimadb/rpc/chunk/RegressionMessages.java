package io.arimadb.rpc.chunk;

import com.google.common.primitives.Doubles;
import io.arimadb.model.Order;
import io.arimadb.model.Transform;
import io.arimadb.model.likelihood.LikelihoodSpec;
import io.arimadb.model.regression.CrossProductsTask;
import io.arimadb.model.regression.Design;
import io.arimadb.model.regression.FourierTerms;
import io.arimadb.model.regression.GapGradientTask;
import io.arimadb.model.regression.GradientTask;
import io.arimadb.model.regression.GramTask;
import io.arimadb.model.regression.RegressionErrors;
import io.arimadb.model.regression.RegressionSpec;
import io.arimadb.model.regression.RegressorTable;
import io.arimadb.model.series.GapRule;
import io.arimadb.rpc.proto.CrossProductsTaskMessage;
import io.arimadb.rpc.proto.DesignMessage;
import io.arimadb.rpc.proto.GapGradientTaskMessage;
import io.arimadb.rpc.proto.GradientTaskMessage;
import io.arimadb.rpc.proto.GramTaskMessage;
import io.arimadb.rpc.proto.RegressionErrorsMessage;
import io.arimadb.rpc.proto.RegressionSpecMessage;
import io.arimadb.rpc.proto.RegressorTableMessage;
import java.time.ZoneId;
import java.util.List;
import java.util.Optional;

/** Converts between the messages of {@code regression.proto} and the records that they carry. */
public final class RegressionMessages {
    private RegressionMessages() {}

    public static RegressorTableMessage toMessage(RegressorTable table) {
        return RegressorTableMessage.newBuilder()
                .setColumnCount(table.columnCount())
                .setCells(ChunkMessages.encodeDoubles(table.cells()))
                .build();
    }

    public static RegressorTable toTable(RegressorTableMessage message) {
        return new RegressorTable(message.getColumnCount(), ChunkMessages.decodeDoubles(message.getCells()));
    }

    public static RegressionSpecMessage toMessage(RegressionSpec spec) {
        RegressionSpecMessage.Builder message = RegressionSpecMessage.newBuilder()
                .setTransform(spec.transform().name())
                .addAllColumnNames(spec.columnNames())
                .setFourier(spec.fourier().toString())
                .setMethod(spec.method().name());
        Optional.ofNullable(spec.tableName()).ifPresent(message::setTableName);
        return message.build();
    }

    public static RegressionSpec toSpec(RegressionSpecMessage message) {
        return new RegressionSpec(
                Transform.valueOf(message.getTransform()),
                List.copyOf(message.getColumnNamesList()),
                message.hasTableName() ? message.getTableName() : null,
                toFourierTerms(message.getFourier()),
                RegressionSpec.Method.valueOf(message.getMethod()));
    }

    static RegressionErrorsMessage toMessage(RegressionErrors errors) {
        RegressionErrorsMessage.Builder message = RegressionErrorsMessage.newBuilder()
                .setDesign(toMessage(errors.design()))
                .addAllCoefficients(Doubles.asList(errors.coefficients()));
        Optional.ofNullable(errors.gapRule())
                .ifPresent(rule ->
                        message.setMaxShortGapLength(rule.maxShortLength()).setGapPeriod(rule.period()));
        return message.build();
    }

    static RegressionErrors toErrors(RegressionErrorsMessage message) {
        return new RegressionErrors(
                toDesign(message.getDesign()),
                Doubles.toArray(message.getCoefficientsList()),
                message.getGapPeriod() == 0
                        ? null
                        : new GapRule(message.getMaxShortGapLength(), message.getGapPeriod()));
    }

    static GramTaskMessage toMessage(GramTask task) {
        return GramTaskMessage.newBuilder()
                .setDesign(toMessage(task.design()))
                .setOrder(task.spec().order().toString())
                .setHasStationaryStart(task.spec().hasStationaryStart())
                .addAllArmaCoefficients(Doubles.asList(task.armaCoefficients()))
                .addAllCoefficients(Doubles.asList(task.coefficients()))
                .setHasConstant(task.hasConstant())
                .setHistoryLength(task.historyLength())
                .build();
    }

    static GramTask toTask(GramTaskMessage message) {
        return new GramTask(
                toDesign(message.getDesign()),
                new LikelihoodSpec(Order.parse(message.getOrder()), message.getHasStationaryStart()),
                Doubles.toArray(message.getArmaCoefficientsList()),
                Doubles.toArray(message.getCoefficientsList()),
                message.getHasConstant(),
                message.getHistoryLength());
    }

    static CrossProductsTaskMessage toMessage(CrossProductsTask task) {
        return CrossProductsTaskMessage.newBuilder()
                .setDesign(toMessage(task.design()))
                .setOrder(task.order().toString())
                .addAllCoefficients(Doubles.asList(task.coefficients()))
                .addAllMean(Doubles.asList(task.mean()))
                .setLagCount(task.lagCount())
                .setOmitsFourierTerms(task.omitsFourierTerms())
                .addAllEnergies(Doubles.asList(task.energies()))
                .build();
    }

    static CrossProductsTask toTask(CrossProductsTaskMessage message) {
        return new CrossProductsTask(
                toDesign(message.getDesign()),
                Order.parse(message.getOrder()),
                Doubles.toArray(message.getCoefficientsList()),
                Doubles.toArray(message.getMeanList()),
                message.getLagCount(),
                message.getOmitsFourierTerms(),
                Doubles.toArray(message.getEnergiesList()));
    }

    static GradientTaskMessage toMessage(GradientTask task) {
        return GradientTaskMessage.newBuilder()
                .setErrors(toMessage(task.errors()))
                .setOrder(task.order().toString())
                .addAllArmaCoefficients(Doubles.asList(task.armaCoefficients()))
                .setWarmUpLength(task.warmUpLength())
                .setHistoryLength(task.historyLength())
                .setMaxTableRowCount(task.maxTableRowCount())
                .build();
    }

    static GradientTask toTask(GradientTaskMessage message) {
        return new GradientTask(
                toErrors(message.getErrors()),
                Order.parse(message.getOrder()),
                Doubles.toArray(message.getArmaCoefficientsList()),
                message.getWarmUpLength(),
                message.getHistoryLength(),
                message.getMaxTableRowCount());
    }

    static GapGradientTaskMessage toMessage(GapGradientTask task) {
        return GapGradientTaskMessage.newBuilder()
                .setErrors(toMessage(task.errors()))
                .setFilter(LikelihoodMessages.toMessage(task.filter()))
                .setMaxTableRowCount(task.maxTableRowCount())
                .build();
    }

    static GapGradientTask toTask(GapGradientTaskMessage message) {
        return new GapGradientTask(
                toErrors(message.getErrors()),
                LikelihoodMessages.toTask(message.getFilter()),
                message.getMaxTableRowCount());
    }

    private static DesignMessage toMessage(Design design) {
        DesignMessage.Builder message = DesignMessage.newBuilder()
                .setTransform(design.transform().name())
                .setStoredColumnCount(design.storedColumnCount())
                .setFourier(design.fourier().toString())
                .setGrid(GridMessages.toMessage(design.grid()))
                .setZoneId(design.zone().getId())
                .setLevel(design.level())
                .setHasThirdVersion(design.hasThirdVersion());
        Optional.ofNullable(design.table()).ifPresent(table -> message.setTable(toMessage(table)));
        return message.build();
    }

    private static Design toDesign(DesignMessage message) {
        return new Design(
                Transform.valueOf(message.getTransform()),
                message.getStoredColumnCount(),
                message.hasTable() ? toTable(message.getTable()) : null,
                toFourierTerms(message.getFourier()),
                GridMessages.toGrid(message.getGrid()),
                ZoneId.of(message.getZoneId()),
                message.getLevel(),
                message.getHasThirdVersion());
    }

    private static FourierTerms toFourierTerms(String text) {
        return text.isEmpty() ? FourierTerms.NONE : FourierTerms.parse(text);
    }
}
