package io.arimadb.rpc.chunk;

import com.google.common.collect.Lists;
import com.google.common.primitives.ImmutableDoubleArray;
import com.google.protobuf.ByteString;
import io.arimadb.model.EstimatorVersion;
import io.arimadb.model.forecast.GapResiduals;
import io.arimadb.model.kernel.Precision;
import io.arimadb.model.likelihood.LikelihoodSpec;
import io.arimadb.model.likelihood.filter.FilterTask;
import io.arimadb.model.likelihood.filter.NeighborhoodTask;
import io.arimadb.model.likelihood.filter.SegmentTask;
import io.arimadb.model.likelihood.filter.UndeterminedLags;
import io.arimadb.model.likelihood.sample.SampleDesign;
import io.arimadb.model.likelihood.sample.SampleTask;
import io.arimadb.model.likelihood.solver.GapSolverTask;
import io.arimadb.model.likelihood.solver.SolverNeighborhoodTask;
import io.arimadb.rpc.proto.FilterTaskMessage;
import io.arimadb.rpc.proto.GapResidualsMessage;
import io.arimadb.rpc.proto.GapSolverTaskMessage;
import io.arimadb.rpc.proto.LikelihoodSpecMessage;
import io.arimadb.rpc.proto.NeighborhoodTaskMessage;
import io.arimadb.rpc.proto.RecurrenceMessage;
import io.arimadb.rpc.proto.SampleTaskMessage;
import io.arimadb.rpc.proto.SegmentTaskMessage;
import io.arimadb.rpc.proto.SolverNeighborhoodTaskMessage;
import io.arimadb.rpc.proto.UnobservedPhasesMessage;
import java.util.BitSet;
import java.util.List;

/** Converts between the tasks of the likelihood of observed readings and their messages. */
final class LikelihoodMessages {
    private LikelihoodMessages() {}

    static FilterTaskMessage toMessage(FilterTask task) {
        FilterTaskMessage.Builder message = FilterTaskMessage.newBuilder()
                .setSpec(toMessage(task.spec()))
                .setPrecision(
                        RecurrenceMessage.Precision.valueOf(task.precision().name()))
                .setMode(FilterTaskMessage.Mode.valueOf(task.mode().name()))
                .setHistoryLength(task.historyLength())
                .setSeriesRowCount(task.seriesRowCount())
                .setEstimatorVersion(task.version().toMessage());
        task.candidates().forEach(candidate -> message.addCandidatesBuilder().addAllCoefficients(candidate.asList()));
        return message.build();
    }

    static FilterTask toTask(FilterTaskMessage message) {
        return new FilterTask(
                toSpec(message.getSpec()),
                toCandidates(message.getCandidatesList()),
                Precision.valueOf(message.getPrecision().name()),
                FilterTask.Mode.valueOf(message.getMode().name()),
                message.getHistoryLength(),
                message.getSeriesRowCount(),
                EstimatorVersion.fromMessage(message.getEstimatorVersion()));
    }

    static NeighborhoodTaskMessage toMessage(NeighborhoodTask task) {
        return NeighborhoodTaskMessage.newBuilder()
                .setFilter(toMessage(task.filter()))
                .setChunkCount(task.chunkCount())
                .setFilledRowCount(task.filledRowCount())
                .build();
    }

    static NeighborhoodTask toTask(NeighborhoodTaskMessage message) {
        return new NeighborhoodTask(toTask(message.getFilter()), message.getChunkCount(), message.getFilledRowCount());
    }

    static SegmentTaskMessage toMessage(SegmentTask task) {
        SegmentTaskMessage.Builder message = SegmentTaskMessage.newBuilder()
                .setSpec(toMessage(task.spec()))
                .setHistoryLength(task.historyLength())
                .setMaxSegmentCount(task.maxSegmentCount())
                .setSeriesRowCount(task.seriesRowCount());
        task.candidates().forEach(candidate -> message.addCandidatesBuilder().addAllCoefficients(candidate.asList()));
        return message.build();
    }

    static SegmentTask toTask(SegmentTaskMessage message) {
        return new SegmentTask(
                toSpec(message.getSpec()),
                toCandidates(message.getCandidatesList()),
                message.getHistoryLength(),
                message.getMaxSegmentCount(),
                message.getSeriesRowCount());
    }

    static SampleTaskMessage toMessage(SampleTask task) {
        SampleTaskMessage.Builder message = SampleTaskMessage.newBuilder()
                .setDifferenceCount(task.design().differenceCount())
                .setMean(task.design().mean())
                .setMarginLength(task.design().marginLength())
                .setRowBudget(task.design().rowBudget())
                .setSeriesRowCount(task.design().seriesRowCount());
        task.candidates()
                .forEach(candidate -> message.addCandidatesBuilder()
                        .addAllFactors(OrderMessages.toMessages(candidate.order()))
                        .addAllCoefficients(candidate.coefficients().asList()));
        return message.build();
    }

    static SampleTask toTask(SampleTaskMessage message) {
        return new SampleTask(
                new SampleDesign(
                        message.getDifferenceCount(),
                        message.getMean(),
                        message.getMarginLength(),
                        message.getRowBudget(),
                        message.getSeriesRowCount()),
                Lists.transform(
                        message.getCandidatesList(),
                        candidate -> new SampleTask.Candidate(
                                OrderMessages.toOrder(candidate.getFactorsList()),
                                ImmutableDoubleArray.copyOf(candidate.getCoefficientsList()))));
    }

    static GapSolverTaskMessage toMessage(GapSolverTask task) {
        return GapSolverTaskMessage.newBuilder()
                .setSpec(toMessage(task.spec()))
                .addAllCoefficients(task.coefficients().asList())
                .setPhase(GapSolverTaskMessage.Phase.valueOf(task.phase().name()))
                .setHistoryLength(task.historyLength())
                .setSolverBytes(task.solverBytes())
                .setUndeterminedLagCount(task.lags().count())
                .addAllUnobservedPhases(Lists.transform(
                        task.lags().segments(),
                        segment -> UnobservedPhasesMessage.newBuilder()
                                .setFirstRow(segment.firstRow())
                                .setEndRow(segment.endRow())
                                .setPhases(ByteString.copyFrom(
                                        segment.unobservedPhases().toByteArray()))
                                .build()))
                .setSeriesRowCount(task.seriesRowCount())
                .setEstimatorVersion(
                        task.version().isAtLeast(EstimatorVersion.THIRD)
                                ? task.version().toMessage()
                                : 0)
                .build();
    }

    static SolverNeighborhoodTaskMessage toMessage(SolverNeighborhoodTask task) {
        SolverNeighborhoodTaskMessage.Builder message = SolverNeighborhoodTaskMessage.newBuilder()
                .setCenter(toMessage(task.center()))
                .setChunkCount(task.chunkCount())
                .setFilledRowCount(task.filledRowCount());
        task.neighbors().forEach(neighbor -> message.addNeighborsBuilder().addAllCoefficients(neighbor.asList()));
        return message.build();
    }

    static SolverNeighborhoodTask toTask(SolverNeighborhoodTaskMessage message) {
        return new SolverNeighborhoodTask(
                toTask(message.getCenter()),
                toCandidates(message.getNeighborsList()),
                message.getChunkCount(),
                message.getFilledRowCount());
    }

    static GapSolverTask toTask(GapSolverTaskMessage message) {
        return new GapSolverTask(
                toSpec(message.getSpec()),
                new UndeterminedLags(
                        message.getUndeterminedLagCount(),
                        message.getUnobservedPhasesList().stream()
                                .map(segment -> new UndeterminedLags.Segment(
                                        segment.getFirstRow(),
                                        segment.getEndRow(),
                                        BitSet.valueOf(segment.getPhases().toByteArray())))
                                .toList()),
                ImmutableDoubleArray.copyOf(message.getCoefficientsList()),
                GapSolverTask.Phase.valueOf(message.getPhase().name()),
                message.getHistoryLength(),
                message.getSolverBytes(),
                message.getSeriesRowCount(),
                EstimatorVersion.fromMessage(message.getEstimatorVersion()));
    }

    static GapResidualsMessage toMessage(GapResiduals task) {
        return GapResidualsMessage.newBuilder()
                .setSpec(toMessage(task.spec()))
                .addAllCoefficients(task.coefficients().asList())
                .setHistoryLength(task.historyLength())
                .setSeriesRowCount(task.seriesRowCount())
                .setEstimatorVersion(task.version().toMessage())
                .build();
    }

    static GapResiduals toTask(GapResidualsMessage message) {
        return new GapResiduals(
                toSpec(message.getSpec()),
                ImmutableDoubleArray.copyOf(message.getCoefficientsList()),
                message.getHistoryLength(),
                message.getSeriesRowCount(),
                EstimatorVersion.fromMessage(message.getEstimatorVersion()));
    }

    private static List<ImmutableDoubleArray> toCandidates(List<FilterTaskMessage.Candidate> messages) {
        return messages.stream()
                .map(candidate -> ImmutableDoubleArray.copyOf(candidate.getCoefficientsList()))
                .toList();
    }

    private static LikelihoodSpecMessage toMessage(LikelihoodSpec spec) {
        return LikelihoodSpecMessage.newBuilder()
                .addAllFactors(OrderMessages.toMessages(spec.order()))
                .setHasStationaryStart(spec.hasStationaryStart())
                .build();
    }

    private static LikelihoodSpec toSpec(LikelihoodSpecMessage message) {
        return new LikelihoodSpec(OrderMessages.toOrder(message.getFactorsList()), message.getHasStationaryStart());
    }
}
