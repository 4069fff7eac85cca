package io.arimadb.cli.load;

import static io.arimadb.cli.load.LoadOptions.formatOption;

import com.google.common.primitives.Doubles;
import io.arimadb.cli.client.InvalidInputException;
import io.arimadb.cli.load.text.DecimalSeparator;
import io.arimadb.storage.ColumnType;
import java.util.HashMap;
import java.util.Map;

/** Compares the numbers of one file with the --null markers. Thread-safe. */
final class NullMarkers {
    private final LoadOptions options;
    private final DecimalSeparator fileSeparator;
    private final double[] values;
    /** Markers such as -99.999 in which the file's convention reads thousands, by their values as decimals. */
    private final Map<Double, String> groupedMarkersByDecimal = new HashMap<>();

    NullMarkers(LoadOptions options, DecimalSeparator fileSeparator) {
        this.options = options;
        this.fileSeparator = fileSeparator;
        DecimalSeparator opposite = fileSeparator.getOpposite();
        values = options.nullMarkers.stream()
                .mapToDouble(marker -> (fileSeparator.accepts(marker) ? fileSeparator : opposite).parseOrNaN(marker))
                .toArray();
        options.nullMarkers.stream()
                .filter(marker -> marker.indexOf(opposite.getCharacter()) >= 0
                        && fileSeparator.accepts(marker)
                        && opposite.accepts(marker))
                .forEach(marker -> groupedMarkersByDecimal.put(opposite.parseOrNaN(marker), marker));
    }

    /** Returns whether {@code cell}, which is written with {@code separator}, is NULL in a numeric column. */
    boolean isMissing(String cell, DecimalSeparator separator, ColumnType type) {
        if (values.length == 0 || options.nullMarkers.contains(cell)) {
            return options.isMissing(cell);
        }
        double value = separator.parseOrNaN(cell);
        if (Double.isNaN(value) || (groupedMarkersByDecimal.containsKey(value) && !Doubles.contains(values, value))) {
            return options.isMissing(cell);
        }
        // From 2^53 on, different integers round to one double.
        return Doubles.contains(values, value)
                && (type.isFloatingPoint() || Math.abs(value) < 0x1p53 || options.isMissing(cell));
    }

    /** Refuses a {@code cell} that is not {@linkplain #isMissing missing}, but would be under the other convention. */
    void checkIsNoMarker(String cell, DecimalSeparator separator) {
        String marker =
                groupedMarkersByDecimal.isEmpty() ? null : groupedMarkersByDecimal.get(separator.parseOrNaN(cell));
        if (marker != null) {
            throw new InvalidInputException(
                    "the decimal separator of the file is '%s', so the --null marker %s may not mean this value; if the value is missing, also pass %s; if it is a reading, write the marker as %s",
                    fileSeparator.getCharacter(),
                    marker,
                    formatOption("--null", cell),
                    fileSeparator.normalizeNumber(marker));
        }
        if (values.length > 0 && options.isMissing(cell)) {
            throw new InvalidInputException(
                    "the value equals a --null marker only if its separator marks decimals; if the value is missing, also pass %s; if it is a reading, write the marker as %se0",
                    formatOption("--null", cell), LoadOptions.removeTrailingZeros(cell));
        }
    }
}
