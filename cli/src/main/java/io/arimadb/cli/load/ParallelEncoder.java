package io.arimadb.cli.load;

import io.arimadb.cli.client.ProgressBars;
import io.arimadb.cli.load.file.InputFile;
import io.arimadb.common.Blocking;
import java.io.IOException;
import java.nio.file.Files;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import me.tongfei.progressbar.ProgressBar;

/** Encodes many files, and the parts of each, on all cores with bounded memory. */
final class ParallelEncoder {
    /** Receives the encoded parts on the calling thread, in order within each file. */
    interface Sink {
        void accept(InputFile file, CopyBuffer rows) throws SQLException;
    }

    private record EncodedPart(InputFile file, long byteCount, CopyBuffer rows) {}

    private static final Future<Optional<EncodedPart>> END_OF_FILE =
            CompletableFuture.completedFuture(Optional.empty());

    private final int threadCount = Runtime.getRuntime().availableProcessors();
    private final ExecutorService readers = Executors.newFixedThreadPool(threadCount);
    private final ExecutorService parsers = Executors.newFixedThreadPool(threadCount);
    private final BlockingQueue<Future<Optional<EncodedPart>>> queue = new ArrayBlockingQueue<>(2 * threadCount);

    private ParallelEncoder() {}

    /** Shows a progress bar named {@code taskName}. Of several invalid rows in a file, reports the first. */
    static void encodeFiles(String taskName, List<RowEncoder> encoders, Sink sink)
            throws IOException, SQLException, InterruptedException {
        long byteCount = 0;
        for (RowEncoder encoder : encoders) {
            byteCount += Files.size(encoder.getInput().getPath());
        }
        ParallelEncoder pipeline = new ParallelEncoder();
        try (ProgressBar progress = ProgressBars.createBuilder(taskName, byteCount)
                .setUnit(" KiB", 1024)
                .build()) {
            encoders.forEach(encoder -> pipeline.readers.execute(() -> pipeline.splitFile(encoder)));
            int remainingFileCount = encoders.size();
            while (remainingFileCount > 0) {
                EncodedPart part = Blocking.await(pipeline.queue.take()).orElse(null);
                if (part == null) {
                    remainingFileCount--;
                } else {
                    sink.accept(part.file, part.rows);
                    progress.stepBy(part.byteCount);
                }
            }
        } finally {
            pipeline.readers.shutdownNow();
            pipeline.parsers.shutdownNow();
        }
    }

    private void splitFile(RowEncoder encoder) {
        InputFile file = encoder.getInput();
        try {
            file.visitParts(part -> enqueueResult(parsers.submit(
                    () -> Optional.of(new EncodedPart(file, part.getByteCount(), encoder.encodePart(part))))));
            enqueueResult(END_OF_FILE);
        } catch (RuntimeException | Error e) {
            enqueueResult(CompletableFuture.failedFuture(e));
        }
    }

    /** Returns false if the pipeline has been shut down. */
    private boolean enqueueResult(Future<Optional<EncodedPart>> result) {
        try {
            queue.put(result);
            return true;
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return false;
        }
    }
}
