package io.arimadb.coordinator.catalog.raft.log;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;

/**
 * The intact entries at the start of one of Ratis's log segments: a header, then for each entry its length as a varint, its
 * message and a CRC-32C of both, then zeros. Ratis's own reader throws the same exceptions for damaged content as for a
 * failed read, of which only the former may cut the log.
 */
public final class SegmentFile {
    private static final Pattern NAME = Pattern.compile("log_(?:inprogress_(\\d+)|(\\d+)-(\\d+))");
    private static final byte[] HEADER = "RaftLog1".getBytes(StandardCharsets.US_ASCII);

    private final Name name;
    private final byte[] content;
    private final List<LogEntryProto> entries = new ArrayList<>();
    /** The offset of each entry, and then that of the end of the last. */
    private final List<Integer> offsets = new ArrayList<>(List.of(HEADER.length));

    private final boolean isDamaged;

    /** {@code lastIndex} is {@link Long#MAX_VALUE} for an open segment. */
    public record Name(Path file, long firstIndex, long lastIndex) {
        public static Optional<Name> parse(Path file) {
            Matcher matcher = NAME.matcher(String.valueOf(file.getFileName()));
            if (!matcher.matches()) {
                return Optional.empty();
            }
            return Optional.of(
                    matcher.group(1) == null
                            ? new Name(file, Long.parseLong(matcher.group(2)), Long.parseLong(matcher.group(3)))
                            : new Name(file, Long.parseLong(matcher.group(1)), Long.MAX_VALUE));
        }
    }

    public SegmentFile(Name name) throws IOException {
        this.name = name;
        content = Files.readAllBytes(name.file);
        isDamaged = !parseEntries();
    }

    public Path getFile() {
        return name.file;
    }

    public List<LogEntryProto> getEntries() {
        return entries;
    }

    public long getFirstIndex() {
        return name.firstIndex;
    }

    public long getLastIndex() {
        return name.firstIndex + entries.size() - 1;
    }

    public boolean isClosed() {
        return name.lastIndex != Long.MAX_VALUE;
    }

    /** A segment that merely ends within an entry is not damaged. */
    public boolean isDamaged() {
        return isDamaged;
    }

    /** Returns whether this segment is of another history than the {@code committed} entry. */
    public boolean contradicts(TermIndex committed) {
        return entries.stream()
                .anyMatch(entry -> entry.getIndex() == committed.getIndex()
                        ? entry.getTerm() != committed.getTerm()
                        : entry.getIndex() > committed.getIndex() && entry.getTerm() < committed.getTerm());
    }

    /**
     * Cuts the file after its intact entries, and names it by them. The entries after {@code syncedIndex} are written again:
     * after a failed fsync, Linux returns them from its cache but never writes them.
     */
    public void repairFile(long syncedIndex, boolean isLast) throws IOException {
        int syncedCount = Math.clamp(syncedIndex + 1 - name.firstIndex, 0, entries.size());
        int start = syncedCount == 0 ? 0 : offsets.get(syncedCount);
        int end = offsets.getLast();
        try (FileChannel channel = FileChannel.open(name.file, StandardOpenOption.WRITE)) {
            Channels.newOutputStream(channel.position(start)).write(content, start, end - start);
            channel.truncate(end).force(true);
        }
        if (!isLast || isClosed()) {
            Files.move(name.file, name.file.resolveSibling("log_%d-%d".formatted(name.firstIndex, getLastIndex())));
        }
    }

    /** Returns whether nothing but zeros or a truncated entry follows the entries. */
    private boolean parseEntries() {
        int headerMatchCount = Arrays.mismatch(content, HEADER);
        if (headerMatchCount >= 0 && headerMatchCount < HEADER.length) {
            return hasOnlyZeros(headerMatchCount);
        }
        for (int offset = HEADER.length; getLastIndex() < name.lastIndex; offset = offsets.getLast()) {
            if (offset == content.length || content[offset] == 0) {
                return hasOnlyZeros(offset);
            }
            try {
                CodedInputStream input = CodedInputStream.newInstance(content, offset, content.length - offset);
                int length = input.readRawVarint32();
                int start = offset + input.getTotalBytesRead();
                if (length > content.length - start - Integer.BYTES) {
                    return true;
                }
                if (length < 0 || !hasValidChecksum(offset, start + length)) {
                    return false;
                }
                LogEntryProto entry = LogEntryProto.parseFrom(ByteBuffer.wrap(content, start, length));
                if (entry.getIndex() != getLastIndex() + 1) {
                    return false;
                }
                entries.add(entry);
                offsets.add(start + length + Integer.BYTES);
            } catch (IOException _) {
                // The bytes in memory are malformed.
                return false;
            }
        }
        return true;
    }

    private boolean hasValidChecksum(int start, int end) {
        CRC32C checksum = new CRC32C();
        checksum.update(content, start, end - start);
        return (int) checksum.getValue() == ByteBuffer.wrap(content).getInt(end);
    }

    private boolean hasOnlyZeros(int offset) {
        return IntStream.range(offset, content.length).allMatch(index -> content[index] == 0);
    }
}
