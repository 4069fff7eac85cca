package io.arimadb.coordinator.batch;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import io.arimadb.common.Blocking;
import java.io.DataInput;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** A stack of the batches of a job's inputs, in an unlinked file that the first push creates. Not thread-safe. */
final class InputStack<I> implements AutoCloseable {
    private final BatchJob<I, ?> job;
    private final Path directory;
    private final Deque<Long> startOffsets = new ArrayDeque<>();
    private @Nullable FileChannel file;
    private long endOffset;

    InputStack(BatchJob<I, ?> job, Path directory) {
        this.job = job;
        this.directory = directory;
    }

    boolean isEmpty() {
        return startOffsets.isEmpty();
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
        startOffsets.push(endOffset);
        endOffset += bytes.limit();
    }

    List<I> popBatch() {
        long startOffset = startOffsets.pop();
        ByteBuffer bytes = ByteBuffer.allocate(Math.toIntExact(endOffset - startOffset));
        endOffset = startOffset;
        try {
            while (bytes.hasRemaining()) {
                if (getFile().read(bytes, startOffset + bytes.position()) < 0) {
                    throw new IOException("the spill file ends before offset " + (startOffset + bytes.limit()));
                }
            }
            DataInput input = ByteStreams.newDataInput(bytes.array());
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

    private FileChannel getFile() throws IOException {
        if (file == null) {
            file = FileChannel.open(
                    directory.resolve("inputs-" + UUID.randomUUID()),
                    StandardOpenOption.CREATE_NEW,
                    StandardOpenOption.READ,
                    StandardOpenOption.WRITE,
                    StandardOpenOption.DELETE_ON_CLOSE);
        }
        return file;
    }
}
