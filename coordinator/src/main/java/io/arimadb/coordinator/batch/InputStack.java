package io.arimadb.coordinator.batch;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import io.arimadb.common.Blocking;
import io.arimadb.storage.SpillFiles;
import java.io.DataInput;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A stack of the batches of a job's inputs, in an unlinked file that the first push creates. Not thread-safe. */
final class InputStack<I> implements AutoCloseable {
    private final BatchJob<I, ?> job;
    private final Path directory;
    private final Deque<Entry> entries = new ArrayDeque<>();
    private @Nullable FileChannel file;
    private long endOffset;

    private record Entry(int byteCount, int checksum) {}

    InputStack(BatchJob<I, ?> job, Path directory) {
        this.job = job;
        this.directory = directory;
    }

    boolean isEmpty() {
        return entries.isEmpty();
    }

    /** A failure leaves the stack unchanged. */
    void pushBatch(List<I> inputs) throws IOException {
        ByteArrayDataOutput output = ByteStreams.newDataOutput();
        output.writeInt(inputs.size());
        for (I input : inputs) {
            job.writeInput(input, output);
        }
        ByteBuffer bytes = ByteBuffer.wrap(output.toByteArray());
        while (bytes.hasRemaining()) {
            getFile().write(bytes, endOffset + bytes.position());
        }
        entries.push(new Entry(bytes.limit(), SpillFiles.computeChecksum(bytes.array())));
        endOffset += bytes.limit();
    }

    List<I> popBatch() {
        Entry entry = entries.getFirst();
        try {
            DataInput input = ByteStreams.newDataInput(SpillFiles.readRange(
                    getFile(),
                    endOffset - entry.byteCount,
                    entry.byteCount,
                    entry.checksum,
                    "a spill file of the coordinator"));
            endOffset -= entries.pop().byteCount;
            List<I> inputs = new ArrayList<>();
            for (int count = input.readInt(); count > 0; count--) {
                inputs.add(job.readInput(input));
            }
            return inputs;
        } catch (IOException e) {
            Blocking.checkInterrupted();
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() {
        try {
            if (file != null) {
                file.close();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @VisibleForTesting
    FileChannel getFile() throws IOException {
        if (file == null) {
            file = SpillFiles.createFile(directory, "inputs-");
        }
        return file;
    }
}
