package io.arimadb.testing.fault;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;

/** Seeded choices from lists. */
final class Choices {
    private Choices() {}

    static <T> T chooseElement(RandomGenerator random, List<T> candidates) {
        return candidates.get(random.nextInt(candidates.size()));
    }

    /** Returns at least one candidate. */
    static <T> List<T> chooseSubset(RandomGenerator random, List<T> candidates) {
        return shuffleElements(random, candidates).subList(0, 1 + random.nextInt(candidates.size()));
    }

    static <T> List<T> shuffleElements(RandomGenerator random, List<T> elements) {
        List<T> shuffled = new ArrayList<>(elements);
        Collections.shuffle(shuffled, random);
        return shuffled;
    }
}
