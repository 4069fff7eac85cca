package io.arimadb.model.grid;

import com.google.common.primitives.ImmutableLongArray;
import io.arimadb.model.readings.TimeGrid;
import java.time.DayOfWeek;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Finds the time zones whose clock changes the keys of a timestamptz follow, since that type does not store its zone. */
final class ZoneInference {
    /** Zones are equivalent if they agree on this many future clock changes. */
    private static final int COMPARED_TRANSITION_COUNT = 64;

    private static final int MAX_KEY_COUNT = 512;

    /** Jitter alone raises the log-likelihood of one wrong zone by this much in at most 1 of 10,000 series. */
    private static final double MIN_LIKELIHOOD_GAIN = 7;

    private final long[] keys;
    private final long period;

    private ZoneInference(long[] keys, long period) {
        int stride = Math.ceilDiv(keys.length, MAX_KEY_COUNT);
        this.keys = IntStream.range(0, keys.length)
                .filter(i -> (keys.length - 1 - i) % stride == 0)
                .mapToLong(i -> keys[i])
                .toArray();
        this.period = period;
    }

    /**
     * Returns the zones on whose clock the phase of {@code keys} in {@code period} has the least {@link Jitter}, if that is significantly less
     * than in UTC. It lists one of each set of equivalent zones: first those that keep changing their clocks, then those in which that phase is
     * midnight, and then the largest sets.
     *
     * @param keys ascending
     */
    static List<String> listZones(long[] keys, long period) {
        if (keys.length == 0 || period < TimeGrid.MIN_ZONED_STEP || TimeGrid.MICROS_PER_DAY % period != 0) {
            return List.of();
        }
        return new ZoneInference(keys, period).listBestZones();
    }

    /** Returns the zones with clock changes in which none of the ascending {@code keys} is on a weekend, in the order of {@link #listZones}. */
    static List<String> listWeekdayZones(long[] keys) {
        ZoneInference inference = new ZoneInference(keys, TimeGrid.MICROS_PER_DAY);
        TimeGrid clock = TimeGrid.createClock(TimeGrid.MICROS_PER_DAY, "");
        return inference.selectRepresentatives(List.of(listChangingZones()
                .filter(zoneId -> Arrays.stream(inference.toLocalKeys(zoneId))
                        .allMatch(key -> clock.getDate(key).getDayOfWeek().compareTo(DayOfWeek.SATURDAY) < 0))
                .toList()));
    }

    /** No region follows the rules of the SystemV zones. */
    private static Stream<String> listChangingZones() {
        return ZoneId.getAvailableZoneIds().stream()
                .filter(zoneId -> !zoneId.startsWith("SystemV/")
                        && !ZoneId.of(zoneId).getRules().isFixedOffset())
                .sorted();
    }

    private List<String> listBestZones() {
        Map<ImmutableLongArray, List<String>> zonesByShifts = listChangingZones()
                .collect(Collectors.groupingBy(this::listClockShifts, LinkedHashMap::new, Collectors.toList()));
        Map<Double, List<String>> zonesByCost = zonesByShifts.values().stream()
                .collect(Collectors.groupingBy(
                        zoneIds -> computeCost(zoneIds.getFirst()),
                        Collectors.flatMapping(List::stream, Collectors.toList())));
        double bestCost = Collections.min(zonesByCost.keySet());
        if (bestCost + MIN_LIKELIHOOD_GAIN >= computeCost("")) {
            return List.of();
        }
        // Schedules avoid the hour that a clock change skips.
        Map<Boolean, List<String>> zonesBySkippedTime = zonesByCost.getOrDefault(bestCost, List.of()).stream()
                .sorted()
                .collect(Collectors.partitioningBy(
                        zoneId -> !Arrays.equals(toLocalKeys(zoneId), toScheduledKeys(zoneId))));
        return selectRepresentatives(Stream.of(false, true)
                .map(hasSkippedTime -> zonesBySkippedTime.getOrDefault(hasSkippedTime, List.of()))
                .filter(zoneIds -> !zoneIds.isEmpty())
                .flatMap(this::partitionByMidnight)
                .toList());
    }

    /** Returns those of {@code bestZones} in which the keys' phase is midnight, and then the others. */
    private Stream<List<String>> partitionByMidnight(List<String> bestZones) {
        // Jitter is rounded on one clock. Otherwise it would reach midnight in a zone that is 45 minutes off.
        String commonZoneId =
                groupEquivalentZones(bestZones).findFirst().orElseThrow().getFirst();
        long[] commonKeys = toLocalKeys(commonZoneId);
        GridPhase phase =
                GridPhase.find(commonKeys, period, TimeGrid.createClock(TimeGrid.MICROS_PER_DAY, commonZoneId));
        long roundPhase = phase.findRoundestPhase();
        Predicate<String> isMidnight = zoneId -> (roundPhase + toLocalKeys(zoneId)[0] - commonKeys[0]) % period == 0;
        return Stream.of(
                bestZones.stream().filter(isMidnight).toList(),
                bestZones.stream().filter(isMidnight.negate()).toList());
    }

    /** Returns one of each set of equivalent zones within each of {@code zoneLists}. */
    private List<String> selectRepresentatives(List<List<String>> zoneLists) {
        return zoneLists.stream()
                .flatMap(this::groupEquivalentZones)
                .map(ZoneInference::chooseZoneName)
                .sorted(Comparator.comparing(zoneId -> !keepsClockChanges(zoneId)))
                .toList();
    }

    /** Returns whether the zone continues to change its clock, with the standard offset that it has at the last key. */
    private boolean keepsClockChanges(String zoneId) {
        ZoneRules rules = ZoneId.of(zoneId).getRules();
        ZoneOffset standardOffset = rules.getStandardOffset(TimeGrid.toInstant(keys[keys.length - 1]));
        List<ZoneOffsetTransition> transitions = listNextTransitions(zoneId);
        return transitions.size() == COMPARED_TRANSITION_COUNT
                && rules.getStandardOffset(transitions.getLast().getInstant()).equals(standardOffset);
    }

    /** Returns how far the zone's clock has moved at each key since the first. */
    private ImmutableLongArray listClockShifts(String zoneId) {
        long[] localKeys = toScheduledKeys(zoneId);
        return ImmutableLongArray.copyOf(
                IntStream.range(0, keys.length).mapToLong(i -> localKeys[i] - keys[i] - (localKeys[0] - keys[0])));
    }

    private double computeCost(String zoneId) {
        return Jitter.estimate(
                        Jitter.unwrapRemainders(toScheduledKeys(zoneId), period), period, Jitter.getResolution(period))
                .cost();
    }

    private long[] toLocalKeys(String zoneId) {
        return Arrays.stream(keys)
                .map(TimeGrid.createClock(TimeGrid.MICROS_PER_DAY, zoneId)::toLocalKey)
                .toArray();
    }

    /**
     * Returns the local keys, with each key that replaces a skipped time moved back to that time. A reading at 02:15 shows 03:15 on the day on
     * which the clock skips that hour.
     */
    private long[] toScheduledKeys(String zoneId) {
        TimeGrid clock = TimeGrid.createClock(TimeGrid.MICROS_PER_DAY, zoneId);
        long[] localKeys = toLocalKeys(zoneId);
        for (int i = 1; i < keys.length; i++) {
            long skippedKey = localKeys[i - 1] + keys[i] - keys[i - 1];
            long shift = localKeys[i] - skippedKey;
            if (shift > 0
                    && clock.toLocalKey(keys[i] - shift) == skippedKey - shift
                    && Math.abs(Jitter.getOffset(keys[i] - keys[i - 1], 0, period)) < shift / 2) {
                localKeys[i] = skippedKey;
            }
        }
        return localKeys;
    }

    /** Returns the largest set first. */
    private Stream<List<String>> groupEquivalentZones(List<String> zoneIds) {
        return zoneIds.stream()
                .collect(Collectors.groupingBy(this::listNextTransitions, LinkedHashMap::new, Collectors.toList()))
                .values()
                .stream()
                .sorted(Comparator.comparingInt(group -> -group.size()));
    }

    private List<ZoneOffsetTransition> listNextTransitions(String zoneId) {
        ZoneRules rules = ZoneId.of(zoneId).getRules();
        return Stream.iterate(
                        rules.nextTransition(TimeGrid.toInstant(keys[keys.length - 1])),
                        Objects::nonNull,
                        transition -> rules.nextTransition(transition.getInstant()))
                .limit(COMPARED_TRANSITION_COUNT)
                .toList();
    }

    /** Prefers a name from the region that has the most of these equivalent zones. */
    private static String chooseZoneName(List<String> zoneIds) {
        return zoneIds.stream()
                .collect(Collectors.groupingBy(
                        zoneId -> zoneId.substring(0, zoneId.indexOf('/') + 1),
                        LinkedHashMap::new,
                        Collectors.toList()))
                .values()
                .stream()
                .max(Comparator.comparingInt(List::size))
                .orElseThrow()
                .getFirst();
    }
}
