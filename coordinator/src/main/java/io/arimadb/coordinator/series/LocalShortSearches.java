package io.arimadb.coordinator.series;

import com.google.common.collect.Lists;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.Blocking;
import io.arimadb.common.ErrorCode;
import io.arimadb.common.FairExecutor;
import io.arimadb.common.MemoryBudget;
import io.arimadb.common.TimeSlicer;
import io.arimadb.coordinator.batch.SeriesWorkers;
import io.arimadb.coordinator.chunk.SeriesContext;
import io.arimadb.rpc.proto.FitOutcome;
import io.arimadb.rpc.proto.ShortSearchColumns;
import io.arimadb.rpc.proto.ShortSearchRequest;
import io.arimadb.rpc.search.ShortSearchTask;
import io.arimadb.rpc.search.TaskResources;
import io.arimadb.storage.KeyRange;
import java.util.List;
import java.util.Optional;

/** Computes short searches on this coordinator, from the readings that a worker has sorted. Thread-safe. */
final class LocalShortSearches implements AutoCloseable {
    private final SeriesWorkers workers;
    private final MemoryBudget budget;
    private final FairExecutor executor;
    private final TimeSlicer slicer;

    LocalShortSearches(SeriesWorkers workers, MemoryBudget budget, int threadCount) {
        this.workers = workers;
        this.budget = budget;
        executor = new FairExecutor("short-search", threadCount);
        slicer = new TimeSlicer(executor);
    }

    /** Returns empty if this coordinator lacks the memory, so that its heap decides no outcome. {@code template} has no rows. */
    Optional<List<FitOutcome>> tryRunSearch(SeriesContext context, ShortSearchRequest template) {
        ShortSearchTask task = new ShortSearchTask(template, executor.getThreadCount());
        MemoryBudget.Reservation reservation = budget.openReservation(context.getOwner(), "a short search");
        try (TaskResources resources = new TaskResources(budget, reservation)) {
            if (!reservation.tryResizeOptional(task.estimateBytes())) {
                return Optional.empty();
            }
            ShortSearchColumns columns = workers.runTask(
                    context,
                    List.of(KeyRange.ALL),
                    (stub, rows) ->
                            stub.readColumns(template.toBuilder().setRows(rows).build()));
            return tryFitOrders(task, columns, resources, context.getQueueKey());
        }
    }

    @Override
    public void close() {
        slicer.close();
        executor.close();
    }

    private Optional<List<FitOutcome>> tryFitOrders(
            ShortSearchTask task, ShortSearchColumns columns, TaskResources resources, String queueKey) {
        try {
            return Optional.of(task.fitOrders(
                            List.copyOf(Lists.transform(columns.getColumnsList(), ShortSearchTask::decodeColumn)),
                            resources,
                            slicer,
                            queueKey))
                    .filter(outcomes -> outcomes.stream()
                            .noneMatch(outcome -> outcome.getErrorCode().equals(ErrorCode.LIMIT_EXCEEDED.name())));
        } catch (ArimadbException e) {
            Blocking.checkInterrupted();
            if (!e.isRetryable()) {
                throw e;
            }
            return Optional.empty();
        }
    }
}
