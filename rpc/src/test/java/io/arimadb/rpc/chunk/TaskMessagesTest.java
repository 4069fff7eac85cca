package io.arimadb.rpc.chunk;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.ImmutableDoubleArray;
import com.google.protobuf.InvalidProtocolBufferException;
import io.arimadb.model.EstimatorVersion;
import io.arimadb.model.Order;
import io.arimadb.model.diagnostics.GapProducts;
import io.arimadb.model.forecast.GapResiduals;
import io.arimadb.model.kernel.ChunkMomentsTask;
import io.arimadb.model.kernel.DerivativeOrder;
import io.arimadb.model.kernel.Precision;
import io.arimadb.model.kernel.Recurrence;
import io.arimadb.model.kernel.RecurrenceTask;
import io.arimadb.model.kernel.RecurrenceTask.Output;
import io.arimadb.model.kernel.RecurrenceTask.Seeding;
import io.arimadb.model.likelihood.LikelihoodSpec;
import io.arimadb.model.likelihood.filter.FilterTask;
import io.arimadb.model.likelihood.filter.LagRankTask;
import io.arimadb.model.likelihood.filter.NeighborhoodTask;
import io.arimadb.model.likelihood.filter.SegmentLengthTask;
import io.arimadb.model.likelihood.filter.SegmentTask;
import io.arimadb.model.likelihood.filter.UndeterminedLags;
import io.arimadb.model.likelihood.sample.SampleDesign;
import io.arimadb.model.likelihood.sample.SampleTask;
import io.arimadb.model.likelihood.solver.GapSolverTask;
import io.arimadb.model.likelihood.solver.SolverNeighborhoodTask;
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
import java.util.BitSet;
import java.util.List;
import org.apache.commons.numbers.core.DD;
import org.junit.jupiter.api.Test;

class TaskMessagesTest {
    private static final Order ORDER = new Order(List.of(new Order.Factor(1, 2, 0, 1), new Order.Factor(0, 1, 1, 48)));
    private static final DD[] COEFFICIENTS = {DD.ofSum(0.3, 1e-20), DD.of(-0.6)};

    @Test
    void everyTaskEqualsItsDecodedMessage() throws InvalidProtocolBufferException {
        Differencing differencing = Differencing.of(ORDER);
        RecurrenceTask planTask =
                createTask(DerivativeOrder.VALUE, Precision.DOUBLE).withOutput(Output.RESIDUALS);
        GapResiduals residuals = new GapResiduals(
                new LikelihoodSpec(ORDER, true),
                ImmutableDoubleArray.of(-0.0, 0.4, 2.5),
                1100,
                1L << 33,
                EstimatorVersion.SECOND);
        List<ChunkTask> tasks = List.of(
                new SummaryTask(differencing, 64, -0.0, null),
                new SummaryTask(differencing, 1024, 1.5, new FixedPoint(0)),
                new SummaryTask(Differencing.NONE, 1024, 1.5, new FixedPoint(-40)),
                new ChunkMomentsTask(2),
                new ResidualRangeTask(planTask, 1L << 32, 1L << 33, 7),
                new ResidualSummaryTask(planTask, 51, 20, 0.25),
                residuals,
                new GapProducts(differencing, null, 30, 0.5),
                new GapProducts(Differencing.NONE, residuals, 30, 0));
        for (ChunkTask task : tasks) {
            assertThat(copyThroughBytes(task)).isEqualTo(task).hasSameHashCodeAs(task);
        }
    }

    @Test
    void everyEnumConstantHasAProtobufCounterpart() throws InvalidProtocolBufferException {
        for (DerivativeOrder derivativeOrder : DerivativeOrder.values()) {
            for (Precision precision : Precision.values()) {
                for (Seeding seeding : Seeding.values()) {
                    for (Output output : Output.values()) {
                        RecurrenceTask task = createTask(derivativeOrder, precision)
                                .withSeeding(seeding)
                                .withOutput(output)
                                .withGroups(new ChunkGroups(8, 3));
                        assertThat(copyThroughBytes(task)).isEqualTo(task);
                    }
                }
            }
        }
    }

    @Test
    void likelihoodTasksEqualTheirDecodedMessages() throws InvalidProtocolBufferException {
        ImmutableDoubleArray coefficients = ImmutableDoubleArray.of(0.3, -0.6);
        for (GapSolverTask.Phase phase : GapSolverTask.Phase.values()) {
            GapSolverTask task = new GapSolverTask(
                    new LikelihoodSpec(ORDER, false),
                    new UndeterminedLags(
                            3, List.of(new UndeterminedLags.Segment(5, 1L << 33, BitSet.valueOf(new long[] {6, 1})))),
                    coefficients,
                    phase,
                    900,
                    1L << 32,
                    1L << 33,
                    phase == GapSolverTask.Phase.WHOLE ? EstimatorVersion.SECOND : EstimatorVersion.THIRD);
            assertThat(copyThroughBytes(task)).isEqualTo(task);
            if (phase == GapSolverTask.Phase.SEEDED) {
                ChunkTask neighborhood =
                        new SolverNeighborhoodTask(task, List.of(ImmutableDoubleArray.of(0.4, -0.5)), 70, 1L << 34);
                assertThat(copyThroughBytes(neighborhood)).isEqualTo(neighborhood);
            }
        }
        SegmentDifferences differences = new SegmentDifferences(new Differencing(List.of(1, 48)), new GapRule(384, 48));
        for (ChunkTask task : List.of(
                new SegmentLengthTask(),
                new LagRankTask(differences.differencing(), 49),
                differences,
                new SampleTask(
                        new SampleDesign(1, 0.25, 384, 9000, 1L << 33),
                        List.of(
                                new SampleTask.Candidate(Order.of(0, 1, 1), ImmutableDoubleArray.of(0.1)),
                                new SampleTask.Candidate(Order.of(0, 1, 0), ImmutableDoubleArray.of()))),
                new DifferenceTask(differences, 0.1, new SummaryTask(Differencing.NONE, 1024, 0.2, null)),
                new SegmentTask(
                        new LikelihoodSpec(Order.of(1, 1, 1), true),
                        List.of(ImmutableDoubleArray.of(-0.0, 0.1)),
                        4096,
                        17,
                        1L << 33))) {
            assertThat(copyThroughBytes(task)).isEqualTo(task);
        }
        for (FilterTask.Mode mode : FilterTask.Mode.values()) {
            FilterTask task = new FilterTask(
                    new LikelihoodSpec(Order.of(1, 1, 1), true),
                    List.of(coefficients, ImmutableDoubleArray.of(-0.0, 0.1)),
                    Precision.DOUBLE,
                    mode,
                    100,
                    1L << 33,
                    EstimatorVersion.SECOND);
            assertThat(copyThroughBytes(task)).isEqualTo(task);
            if (mode == FilterTask.Mode.SEEDED_SUMS) {
                NeighborhoodTask neighborhood = new NeighborhoodTask(task, 7, 1L << 32);
                assertThat(copyThroughBytes(neighborhood)).isEqualTo(neighborhood);
            }
        }
    }

    @Test
    void passesOfOneRecurrenceShareItsInstance() throws InvalidProtocolBufferException {
        RecurrenceTask task = createTask(DerivativeOrder.GRADIENT, Precision.DOUBLE);

        RecurrenceTask firstPass = (RecurrenceTask) copyThroughBytes(task.withOutput(Output.END_STATE));
        RecurrenceTask secondPass = (RecurrenceTask) copyThroughBytes(task);

        assertThat(secondPass.recurrence()).isSameAs(firstPass.recurrence());
    }

    private static RecurrenceTask createTask(DerivativeOrder derivativeOrder, Precision precision) {
        return new RecurrenceTask(
                new Recurrence(ORDER, COEFFICIENTS, derivativeOrder, precision),
                1L << 33,
                5000,
                Seeding.NONE,
                Output.SUMS);
    }

    private static ChunkTask copyThroughBytes(ChunkTask task) throws InvalidProtocolBufferException {
        return TaskMessages.toTask(
                ChunkTaskMessage.parseFrom(TaskMessages.toMessage(task).toByteString()));
    }
}
