package io.arimadb.rpc.chunk;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.primitives.ImmutableDoubleArray;
import io.arimadb.model.diagnostics.GapProducts;
import io.arimadb.model.diagnostics.RowLookupTask;
import io.arimadb.model.forecast.EstimateTask;
import io.arimadb.model.forecast.GapResiduals;
import io.arimadb.model.kernel.ChunkMomentsTask;
import io.arimadb.model.kernel.DerivativeOrder;
import io.arimadb.model.kernel.Precision;
import io.arimadb.model.kernel.Recurrence;
import io.arimadb.model.kernel.RecurrenceTask;
import io.arimadb.model.likelihood.filter.FilterTask;
import io.arimadb.model.likelihood.filter.LagRankTask;
import io.arimadb.model.likelihood.filter.NeighborhoodTask;
import io.arimadb.model.likelihood.filter.SegmentLengthTask;
import io.arimadb.model.likelihood.filter.SegmentTask;
import io.arimadb.model.likelihood.sample.SampleTask;
import io.arimadb.model.likelihood.solver.GapSolverTask;
import io.arimadb.model.likelihood.solver.SolverNeighborhoodTask;
import io.arimadb.model.regression.ColumnEnergiesTask;
import io.arimadb.model.regression.CrossProductsTask;
import io.arimadb.model.regression.ErrorCheckTask;
import io.arimadb.model.regression.ErrorTask;
import io.arimadb.model.regression.GapGradientTask;
import io.arimadb.model.regression.GradientTask;
import io.arimadb.model.regression.GramTask;
import io.arimadb.model.series.ChunkGroups;
import io.arimadb.model.series.ChunkTask;
import io.arimadb.model.series.FixedPoint;
import io.arimadb.model.series.GapRule;
import io.arimadb.model.summary.DifferenceTask;
import io.arimadb.model.summary.Differencing;
import io.arimadb.model.summary.ResidualRangeTask;
import io.arimadb.model.summary.ResidualSummaryTask;
import io.arimadb.model.summary.SegmentDifferences;
import io.arimadb.model.summary.SummaryTask;
import io.arimadb.rpc.proto.ChunkTaskMessage;
import io.arimadb.rpc.proto.GapProductsMessage;
import io.arimadb.rpc.proto.RecurrenceMessage;
import io.arimadb.rpc.proto.RecurrenceTaskMessage;
import io.arimadb.rpc.proto.ResidualRangeTaskMessage;
import io.arimadb.rpc.proto.ResidualSummaryTaskMessage;
import io.arimadb.rpc.proto.SegmentDifferencesMessage;
import io.arimadb.rpc.proto.SummaryTaskMessage;
import java.util.List;

/** Converts between the messages of {@code chunk_tasks.proto} and the tasks that they carry. */
public final class TaskMessages {
    /** Lets requests and passes share a recurrence's transfers, which take milliseconds to compute for a high order. */
    private static final LoadingCache<Recurrence.Parameters, Recurrence> RECURRENCES = Caffeine.newBuilder()
            .maximumSize(256)
            .softValues()
            .executor(Runnable::run)
            .build(Recurrence.Parameters::createRecurrence);

    private TaskMessages() {}

    public static ChunkTaskMessage toMessage(ChunkTask chunkTask) {
        ChunkTaskMessage.Builder message = ChunkTaskMessage.newBuilder();
        switch (chunkTask) {
            case RecurrenceTask task -> message.setRecurrence(encodeRecurrenceTask(task));
            case SummaryTask task -> {
                message.getSummaryBuilder()
                        .addAllDifferencing(task.differencing().periods())
                        .setLagCount(task.lagCount())
                        .setCenter(task.center());
                if (task.format() != null) {
                    message.getSummaryBuilder()
                            .setFixedPointExponent(task.format().exponent());
                }
            }

            case ChunkMomentsTask task -> message.getChunkMomentsBuilder().setDifferenceCount(task.differenceCount());
            case ResidualRangeTask task ->
                message.getResidualRangeBuilder()
                        .setPlanTask(encodeRecurrenceTask(task.planTask()))
                        .setFirstRowIndex(task.firstRowIndex())
                        .setEndRowIndex(task.endRowIndex())
                        .setMaxCount(task.maxCount());
            case ResidualSummaryTask task ->
                message.getResidualSummaryBuilder()
                        .setPlanTask(encodeRecurrenceTask(task.planTask()))
                        .setFirstRowIndex(task.firstRowIndex())
                        .setLagCount(task.lagCount())
                        .setCenter(task.center());
            case FilterTask task -> message.setFilter(LikelihoodMessages.toMessage(task));
            case NeighborhoodTask task -> message.setNeighborhood(LikelihoodMessages.toMessage(task));
            case SegmentTask task -> message.setSegment(LikelihoodMessages.toMessage(task));
            case SampleTask task -> message.setSample(LikelihoodMessages.toMessage(task));
            case SegmentLengthTask _ -> message.getSegmentLengthBuilder();
            case LagRankTask task ->
                message.getLagRankBuilder()
                        .addAllDifferencing(task.differencing().periods())
                        .setSkippedRowCount(task.skippedRowCount());
            case SegmentDifferences task -> message.setSegmentDifferences(encodeDifferences(task));
            case DifferenceTask task ->
                message.mergeFrom(toMessage(task.task()))
                        .getDifferencesBuilder()
                        .setDifferences(encodeDifferences(task.differences()))
                        .setMean(task.mean());
            case SolverNeighborhoodTask task -> message.setSolverNeighborhood(LikelihoodMessages.toMessage(task));
            case GapSolverTask task -> message.setGapSolver(LikelihoodMessages.toMessage(task));
            case GapResiduals task -> message.setGapResiduals(LikelihoodMessages.toMessage(task));
            case GapProducts task -> {
                message.getGapProductsBuilder()
                        .addAllDifferencing(task.differencing().periods())
                        .setLagCount(task.lagCount())
                        .setCenter(task.center());
                if (task.residuals() != null) {
                    message.getGapProductsBuilder().setResiduals(LikelihoodMessages.toMessage(task.residuals()));
                }
            }
            case ErrorTask task ->
                message.mergeFrom(toMessage(task.task())).setErrors(RegressionMessages.toMessage(task.errors()));
            case ErrorCheckTask task -> message.setErrorCheck(RegressionMessages.toMessage(task.errors()));
            case CrossProductsTask task -> message.setCrossProducts(RegressionMessages.toMessage(task));
            case ColumnEnergiesTask task -> message.setColumnEnergies(RegressionMessages.toMessage(task.products()));
            case GapGradientTask task -> message.setGapGradient(RegressionMessages.toMessage(task));
            case GradientTask task -> message.setGradient(RegressionMessages.toMessage(task));
            case EstimateTask task -> message.setEstimate(EstimateMessages.toMessage(task));
            case RowLookupTask _ -> message.setRowLookup(true);
            case GramTask task -> message.setGram(RegressionMessages.toMessage(task));
            default -> throw new IllegalArgumentException("no message for task class " + chunkTask.getClass());
        }
        return message.build();
    }

    public static ChunkTask toTask(ChunkTaskMessage message) {
        ChunkTask task = decodeTask(message);
        if (message.hasDifferences()) {
            task = new DifferenceTask(
                    decodeDifferences(message.getDifferences().getDifferences()),
                    message.getDifferences().getMean(),
                    task);
        }
        return message.hasErrors() ? new ErrorTask(RegressionMessages.toErrors(message.getErrors()), task) : task;
    }

    private static ChunkTask decodeTask(ChunkTaskMessage message) {
        return switch (message.getTaskCase()) {
            case RECURRENCE -> decodeRecurrenceTask(message.getRecurrence());
            case SUMMARY -> {
                SummaryTaskMessage task = message.getSummary();
                yield new SummaryTask(
                        decodeDifferencing(task.getDifferencingList()),
                        task.getLagCount(),
                        task.getCenter(),
                        task.hasFixedPointExponent() ? new FixedPoint(task.getFixedPointExponent()) : null);
            }

            case CHUNK_MOMENTS -> new ChunkMomentsTask(message.getChunkMoments().getDifferenceCount());
            case RESIDUAL_RANGE -> {
                ResidualRangeTaskMessage task = message.getResidualRange();
                yield new ResidualRangeTask(
                        decodeRecurrenceTask(task.getPlanTask()),
                        task.getFirstRowIndex(),
                        task.getEndRowIndex(),
                        task.getMaxCount());
            }
            case RESIDUAL_SUMMARY -> {
                ResidualSummaryTaskMessage task = message.getResidualSummary();
                yield new ResidualSummaryTask(
                        decodeRecurrenceTask(task.getPlanTask()),
                        task.getFirstRowIndex(),
                        task.getLagCount(),
                        task.getCenter());
            }
            case NEIGHBORHOOD -> LikelihoodMessages.toTask(message.getNeighborhood());
            case FILTER -> LikelihoodMessages.toTask(message.getFilter());
            case SEGMENT -> LikelihoodMessages.toTask(message.getSegment());
            case SAMPLE -> LikelihoodMessages.toTask(message.getSample());
            case SEGMENT_LENGTH -> new SegmentLengthTask();
            case LAG_RANK ->
                new LagRankTask(
                        decodeDifferencing(message.getLagRank().getDifferencingList()),
                        message.getLagRank().getSkippedRowCount());
            case SEGMENT_DIFFERENCES -> decodeDifferences(message.getSegmentDifferences());
            case SOLVER_NEIGHBORHOOD -> LikelihoodMessages.toTask(message.getSolverNeighborhood());
            case GAP_SOLVER -> LikelihoodMessages.toTask(message.getGapSolver());
            case GAP_RESIDUALS -> LikelihoodMessages.toTask(message.getGapResiduals());
            case GAP_PRODUCTS -> {
                GapProductsMessage task = message.getGapProducts();
                yield new GapProducts(
                        decodeDifferencing(task.getDifferencingList()),
                        task.hasResiduals() ? LikelihoodMessages.toTask(task.getResiduals()) : null,
                        task.getLagCount(),
                        task.getCenter());
            }
            case ERROR_CHECK -> new ErrorCheckTask(RegressionMessages.toErrors(message.getErrorCheck()));
            case CROSS_PRODUCTS -> RegressionMessages.toTask(message.getCrossProducts());
            case COLUMN_ENERGIES -> new ColumnEnergiesTask(RegressionMessages.toTask(message.getColumnEnergies()));
            case GAP_GRADIENT -> RegressionMessages.toTask(message.getGapGradient());
            case GRADIENT -> RegressionMessages.toTask(message.getGradient());
            case ESTIMATE -> EstimateMessages.toTask(message.getEstimate());
            case ROW_LOOKUP -> new RowLookupTask();
            case GRAM -> RegressionMessages.toTask(message.getGram());
            case TASK_NOT_SET -> throw new IllegalArgumentException("the ChunkTaskMessage has no known task");
        };
    }

    private static RecurrenceTaskMessage encodeRecurrenceTask(RecurrenceTask task) {
        Recurrence.Parameters parameters = task.recurrence().getParameters();
        RecurrenceMessage.Builder recurrence = RecurrenceMessage.newBuilder()
                .addAllFactors(OrderMessages.toMessages(parameters.order()))
                .addAllCoefficients(parameters.coefficients().asList())
                .setDerivativeOrder(RecurrenceMessage.DerivativeOrder.valueOf(
                        parameters.derivativeOrder().name()))
                .setPrecision(RecurrenceMessage.Precision.valueOf(
                        parameters.precision().name()));
        return RecurrenceTaskMessage.newBuilder()
                .setRecurrence(recurrence)
                .setSeriesRowCount(task.seriesRowCount())
                .setDecayLength(task.decayLength())
                .setSeeding(RecurrenceTaskMessage.Seeding.valueOf(task.seeding().name()))
                .setOutput(RecurrenceTaskMessage.Output.valueOf(task.output().name()))
                .setGroupLength(task.groups().length())
                .setSkippedChunkCount(task.groups().skippedCount())
                .build();
    }

    private static RecurrenceTask decodeRecurrenceTask(RecurrenceTaskMessage task) {
        RecurrenceMessage recurrence = task.getRecurrence();
        Recurrence.Parameters parameters = new Recurrence.Parameters(
                OrderMessages.toOrder(recurrence.getFactorsList()),
                ImmutableDoubleArray.copyOf(recurrence.getCoefficientsList()),
                DerivativeOrder.valueOf(recurrence.getDerivativeOrder().name()),
                Precision.valueOf(recurrence.getPrecision().name()));
        return new RecurrenceTask(
                RECURRENCES.get(parameters),
                task.getSeriesRowCount(),
                task.getDecayLength(),
                RecurrenceTask.Seeding.valueOf(task.getSeeding().name()),
                RecurrenceTask.Output.valueOf(task.getOutput().name()),
                new ChunkGroups(task.getGroupLength(), task.getSkippedChunkCount()));
    }

    private static SegmentDifferencesMessage encodeDifferences(SegmentDifferences differences) {
        return SegmentDifferencesMessage.newBuilder()
                .addAllDifferencing(differences.differencing().periods())
                .setMaxShortGapLength(differences.rule().maxShortLength())
                .setGapPeriod(differences.rule().period())
                .build();
    }

    private static SegmentDifferences decodeDifferences(SegmentDifferencesMessage message) {
        return new SegmentDifferences(
                decodeDifferencing(message.getDifferencingList()),
                new GapRule(message.getMaxShortGapLength(), message.getGapPeriod()));
    }

    private static Differencing decodeDifferencing(List<Integer> periods) {
        return new Differencing(List.copyOf(periods));
    }
}
