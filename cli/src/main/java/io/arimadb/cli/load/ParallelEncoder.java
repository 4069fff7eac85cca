package io.arimadb.cli.load;

import static java.util.Objects.requireNonNull;

import io.arimadb.cli.client.ProgressBars;
import io.arimadb.cli.load.file.InputFile;
import io.arimadb.common.Blocking;
import java.io.IOException;
import java.nio.file.Files;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.stream.Collectors;
import me.tongfei.progressbar.ProgressBar;
import org.jspecify.annotations.Nullable;

/** Encodes many files, and the parts of each, on all cores with bounded memory. */
final class ParallelEncoder {
    /** Receives the encoded parts on the calling thread, in order within each file but for rows at clock changes. */
    interface Sink {
        void accept(InputFile file, RowBuffer rows) throws IOException, SQLException;
    }

    /** A part of the file that {@code assembler} belongs to; null after its last part. */
    private record Result(
            FileAssembler assembler,
            long byteCount,
            @Nullable EncodedPart part) {}

    private final int threadCount = Runtime.getRuntime().availableProcessors();
    private final ExecutorService readers = Executors.newFixedThreadPool(threadCount);
    private final ExecutorService parsers = Executors.newFixedThreadPool(threadCount);
    private final BlockingQueue<Future<Result>> queue = new ArrayBlockingQueue<>(2 * threadCount);

    private ParallelEncoder() {}

    /**
     * Shows a progress bar named {@code taskName}. Of several invalid rows in a file, reports the first.
     *
     * @throws io.arimadb.cli.client.InvalidInputException also after the last row, if a check of repeated times fails
     */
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
            pipeline.startReaders(encoders);
            Map<List<String>, KeySample> samplesByColumns = new HashMap<>();
            DuplicateKeyFinder duplicates = new DuplicateKeyFinder();
            boolean findsDuplicates = encoders.getFirst().getSeriesSources().isEmpty();
            Sink checkedSink = (file, rows) -> {
                sink.accept(file, rows);
                if (findsDuplicates) {
                    rows.forEachKey(duplicates::addKey);
                }
            };
            int remainingFileCount = encoders.size();
            while (remainingFileCount > 0) {
                Result result = Blocking.await(pipeline.queue.take());
                FileAssembler assembler = result.assembler;
                SourceFile file = assembler.getEncoder().getFile();
                if (result.part == null) {
                    assembler.finishFile(checkedSink);
                    samplesByColumns
                            .computeIfAbsent(file.columnNames(), _ -> new KeySample())
                            .addAll(assembler.getKeySample());
                    remainingFileCount--;
                } else {
                    Optional<RowBuffer> rows = assembler.addPart(result.part);
                    if (rows.isPresent()) {
                        checkedSink.accept(file.input(), rows.get());
                    }
                    progress.stepBy(result.byteCount);
                }
            }
            checkRepeatedTimes(
                    encoders,
                    encoder -> requireNonNull(
                            samplesByColumns.get(encoder.getFile().columnNames())),
                    duplicates.findDuplicateKey());
        } finally {
            pipeline.readers.shutdownNow();
            pipeline.parsers.shutdownNow();
        }
    }

    private static void checkRepeatedTimes(
            List<RowEncoder> encoders, Function<RowEncoder, KeySample> sampleFunction, OptionalLong duplicateKey) {
        if (!encoders.getFirst().getSchema().hasTimeColumn()
                || encoders.getFirst().getInput().getSample().isEmpty()) {
            return;
        }
        encoders.forEach(encoder -> TimeColumnCheck.checkDirectories(encoder, sampleFunction.apply(encoder)));
        Set<List<String>> checkedColumns = new HashSet<>();
        boolean hasReportedRepeats = false;
        for (RowEncoder encoder : encoders) {
            if (checkedColumns.add(encoder.getFile().columnNames())) {
                hasReportedRepeats |= TimeColumnCheck.checkTimeColumn(encoder, sampleFunction.apply(encoder));
            }
        }
        if (!hasReportedRepeats) {
            duplicateKey.ifPresent(key -> TimeColumnCheck.reportDuplicateKey(encoders.getFirst(), key));
        }
    }

    /** Files whose parts cost nothing to find are read in order, so that a block holds consecutive rows. Each other file has a reader. */
    private void startReaders(List<RowEncoder> encoders) {
        Map<Boolean, List<RowEncoder>> encodersByAccess = encoders.stream()
                .collect(Collectors.partitioningBy(encoder -> encoder.getInput().hasRandomAccess()));
        readers.execute(() -> requireNonNull(encodersByAccess.get(true)).stream()
                .takeWhile(_ -> !readers.isShutdown())
                .forEach(this::splitFile));
        requireNonNull(encodersByAccess.get(false)).forEach(encoder -> readers.execute(() -> splitFile(encoder)));
    }

    private void splitFile(RowEncoder encoder) {
        FileAssembler assembler = new FileAssembler(encoder);
        try {
            encoder.getInput()
                    .visitParts(part -> enqueueResult(parsers.submit(
                            () -> new Result(assembler, part.getByteCount(), encoder.encodePart(part)))));
            enqueueResult(CompletableFuture.completedFuture(new Result(assembler, 0, null)));
        } catch (RuntimeException | Error e) {
            enqueueResult(CompletableFuture.failedFuture(e));
        }
    }

    /** Returns false if the pipeline has been shut down. */
    private boolean enqueueResult(Future<Result> result) {
        try {
            queue.put(result);
            return true;
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return false;
        }
    }
}
