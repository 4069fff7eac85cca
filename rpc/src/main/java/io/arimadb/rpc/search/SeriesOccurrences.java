package io.arimadb.rpc.search;

import com.google.protobuf.ByteString;
import io.arimadb.rpc.proto.FitTallyMessage;
import io.arimadb.storage.SeriesDictionary;
import java.util.Optional;

/** How many series have some property, and the message of the one with the lowest id. Not thread-safe. */
public final class SeriesOccurrences {
    private final FitTallyMessage.Occurrences.Builder sum = FitTallyMessage.Occurrences.newBuilder();

    public void addSeries(Object seriesId, String message) {
        addAll(FitTallyMessage.Occurrences.newBuilder()
                .setCount(1)
                .setFirstId(ByteString.copyFrom(SeriesDictionary.encodeId(seriesId)))
                .setFirstMessage("series %s: %s".formatted(seriesId, message))
                .build());
    }

    /** Returns empty if none of the {@code seriesCount} series has {@code property}. */
    public Optional<String> formatWarning(long seriesCount, String property) {
        return Optional.of(sum.getCount())
                .filter(count -> count > 0)
                .map(count -> "%d of %d series %s %s, such as %s"
                        .formatted(count, seriesCount, count == 1 ? "has" : "have", property, sum.getFirstMessage()));
    }

    void addAll(FitTallyMessage.Occurrences other) {
        if (other.getCount() > 0
                && (sum.getCount() == 0
                        || ByteString.unsignedLexicographicalComparator().compare(other.getFirstId(), sum.getFirstId())
                                < 0)) {
            sum.setFirstId(other.getFirstId()).setFirstMessage(other.getFirstMessage());
        }
        sum.setCount(sum.getCount() + other.getCount());
    }

    FitTallyMessage.Occurrences toMessage() {
        return sum.build();
    }
}
