package io.arimadb.model.readings;

import static io.arimadb.model.readings.KeySample.countEqual;
import static io.arimadb.model.readings.KeySample.findMode;

import java.time.ZoneId;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds the time zones whose clock changes the keys of a timestamptz follow, since that type does not store its zone. */
final class ZoneInference {
    /** Zones are equivalent if they agree on this many future clock changes. */
    private static final int COMPARED_TRANSITION_COUNT = 64;

    private static final int MAX_KEY_COUNT = 512;

    private final long[] keys;
    private final long period;

    private ZoneInference(long[] keys, long period) {
        this.keys = keys;
        this.period = period;
    }

    /**
     * Returns the zones on whose clock the most {@code keys} share a phase of {@code period}, if those are more than in UTC. It lists one of
     * each set of equivalent zones: first those that keep changing their clocks, then those in which that phase is midnight, and then
     * the largest sets.
     *
     * @param keys ascending, and without jitter
     */
    static List<String> listZones(long[] keys, long period) {
        if (keys.length == 0 || period < TimeGrid.MICROS_PER_DAY / 12 || TimeGrid.MICROS_PER_DAY % period != 0) {
            return List.of();
        }
        return new ZoneInference(keys, period).listBestZones();
    }

    private List<String> listBestZones() {
        Map<Long, List<String>> zonesByRank = ZoneId.getAvailableZoneIds().stream()
                .filter(zoneId -> !ZoneId.of(zoneId).getRules().isFixedOffset())
                .sorted()
                .collect(Collectors.groupingBy(this::rankZone));
        long bestCount = Collections.max(zonesByRank.keySet()) / 2;
        if (bestCount <= rankZone("") / 2) {
            return List.of();
        }
        return Stream.of(2 * bestCount + 1, 2 * bestCount)
                .flatMap(rank -> groupEquivalentZones(zonesByRank.getOrDefault(rank, List.of())))
                .map(ZoneInference::chooseZoneName)
                .sorted(Comparator.comparing(
                        zoneId -> listNextTransitions(zoneId).size() < COMPARED_TRANSITION_COUNT))
                .toList();
    }

    /** Returns twice the number of times with the most frequent phase, plus 1 if that phase is 0. */
    private long rankZone(String zoneId) {
        TimeGrid clock = TimeGrid.createClock(TimeGrid.MICROS_PER_DAY, zoneId);
        int stride = Math.ceilDiv(keys.length, MAX_KEY_COUNT);
        long[] phases = new long[keys.length / stride];
        Arrays.setAll(phases, i -> Math.floorMod(clock.toLocalKey(keys[keys.length - 1 - i * stride]), period));
        long mode = findMode(Arrays.stream(phases));
        return 2 * countEqual(phases, mode) + (mode == 0 ? 1 : 0);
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
