package io.arimadb.model.regression;

import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import com.google.common.math.LongMath;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.model.Arguments;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Sines and cosines of the time, such as {@code 48:12; 336:27}. A frequency that an earlier season has is omitted, and so is the sine
 * of half a cycle per interval, which is 0.
 */
public record FourierTerms(List<Season> seasons) {
    public static final FourierTerms NONE = new FourierTerms(List.of());

    private static final Pattern SEASON =
            Pattern.compile("\\s*([0-9]{1,12}(?:\\.[0-9]{1,15})?)\\s*:\\s*([0-9]{1,9})\\s*");
    private static final double FREQUENCY_TOLERANCE = 1e-12;

    /** The first {@code harmonicCount} harmonics of a cycle of {@code period} intervals. */
    public record Season(double period, int harmonicCount) {
        @Override
        public String toString() {
            return formatPeriod(period) + ":" + harmonicCount;
        }
    }

    /** The sine or the cosine of {@code 2 pi harmonic t / period}. */
    public record Term(double period, int harmonic, boolean isSine) {
        public String getName() {
            return (isSine ? "sin" : "cos") + harmonic + "_" + formatPeriod(period);
        }

        /** Returns whether a difference over {@code lag} intervals makes this term 0. */
        boolean repeatsAfter(int lag) {
            double cycleCount = (double) harmonic * lag / period;
            return Math.abs(cycleCount - Math.rint(cycleCount)) <= FREQUENCY_TOLERANCE * cycleCount;
        }

        private boolean hasFrequencyOf(Term other) {
            return Math.abs(harmonic * other.period / (other.harmonic * period) - 1) <= FREQUENCY_TOLERANCE;
        }
    }

    /** The inverse of {@link #toString}, for at least one season. */
    public static FourierTerms parse(String text) {
        List<Season> seasons = new ArrayList<>();
        for (String part : Splitter.on(';').split(text)) {
            Matcher matcher = SEASON.matcher(part);
            if (!matcher.matches()) {
                throw new ArimadbException(
                        ErrorCode.INVALID_PARAMETER_VALUE,
                        "fourier must list period:harmonics pairs, with periods in intervals of the series, such as '48:12; 17531.64:3'");
            }
            Season season = new Season(Double.parseDouble(matcher.group(1)), Integer.parseInt(matcher.group(2)));
            if (season.harmonicCount < 1 || season.harmonicCount > season.period / 2) {
                throw new ArimadbException(
                        ErrorCode.INVALID_PARAMETER_VALUE,
                        "fourier has %s, but the number of harmonics must be from 1 to half of the period"
                                .formatted(season));
            }
            seasons.add(season);
            Arguments.checkRange(
                    "the number of harmonics in fourier",
                    seasons.stream().mapToLong(Season::harmonicCount).sum(),
                    1,
                    RegressionSpec.MAX_TERM_COUNT);
        }
        return new FourierTerms(List.copyOf(seasons));
    }

    /** Returns the terms season by season, and each sine before its cosine. */
    public List<Term> listTerms() {
        List<Term> terms = new ArrayList<>();
        for (Season season : seasons) {
            for (int harmonic = 1; harmonic <= season.harmonicCount; harmonic++) {
                Term cosine = new Term(season.period, harmonic, false);
                if (terms.stream().noneMatch(cosine::hasFrequencyOf)) {
                    if (2 * harmonic < season.period) {
                        terms.add(new Term(season.period, harmonic, true));
                    }
                    terms.add(cosine);
                }
            }
        }
        return terms;
    }

    /** Returns the number of intervals after which all terms repeat, or 0 if there is no such <em>cycle</em> whose terms can be cached. */
    int findCycleLength() {
        long maxLength =
                FourierValues.MAX_CACHED_VALUE_COUNT / Math.max(1, listTerms().size());
        long length = seasons.isEmpty() ? 0 : 1;
        for (Season season : seasons) {
            if (season.period != Math.rint(season.period) || season.period > maxLength) {
                return 0;
            }
            length *= (long) season.period / LongMath.gcd(length, (long) season.period);
            if (length > maxLength) {
                return 0;
            }
        }
        return (int) length;
    }

    @Override
    public String toString() {
        return Joiner.on("; ").join(seasons);
    }

    private static String formatPeriod(double period) {
        return BigDecimal.valueOf(period).stripTrailingZeros().toPlainString();
    }
}
