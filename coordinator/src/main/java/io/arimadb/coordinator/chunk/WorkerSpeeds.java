package io.arimadb.coordinator.chunk;

import com.google.common.math.Quantiles;
import io.arimadb.coordinator.membership.WorkerStatus;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ToDoubleFunction;

/**
 * The speed of each worker's cores relative to the others', as a moving average over passes. Passes differ in their cost
 * per row, so only the attempts of one pass are compared (journal/chunk-placement.md). Thread-safe.
 */
public final class WorkerSpeeds {
    /** Shorter attempts measure the network and the coordinator. */
    private static final long MIN_MEDIAN_NANOS = Duration.ofMillis(15).toNanos();

    private static final double MIN_SAMPLE_WEIGHT = 0.1;
    /** Limits the effect of one pause or compilation. */
    private static final double MAX_LOG_DEVIATION = Math.log(2.5);
    /** A slow worker keeps some chunks, so that its recovery is measured. */
    private static final double MAX_LOG_SPEED = Math.log(8);

    private static final int MIN_RELIABLE_SAMPLE_COUNT = 3;

    private final Map<Integer, Estimate> estimatesByWorker = new ConcurrentHashMap<>();

    record Sample(int workerId, long rowsPerCore, long elapsedNanos) {
        double getLogRate() {
            return Math.log((rowsPerCore + 1.0) / (elapsedNanos + 1.0));
        }
    }

    record Estimate(double logSpeed, long sampleCount) {
        static final Estimate UNKNOWN = new Estimate(0, 0);

        double getSpeed() {
            return Math.exp(logSpeed);
        }

        boolean isReliable() {
            return sampleCount >= MIN_RELIABLE_SAMPLE_COUNT;
        }

        private Estimate plusDeviation(double logDeviation) {
            double step = Math.max(MIN_SAMPLE_WEIGHT, 1 / (sampleCount + 1.5))
                    * Math.clamp(logDeviation, -MAX_LOG_DEVIATION, MAX_LOG_DEVIATION);
            return new Estimate(Math.clamp(logSpeed + step, -MAX_LOG_SPEED, MAX_LOG_SPEED), sampleCount + 1);
        }
    }

    Estimate getEstimate(int workerId) {
        return estimatesByWorker.getOrDefault(workerId, Estimate.UNKNOWN);
    }

    /** Returns the speed of all the worker's cores together. */
    double getCapacity(WorkerStatus worker) {
        return getEstimate(worker.id()).getSpeed() * Math.max(1, worker.coreCount());
    }

    /** Takes the attempts of one pass. Each worker's first counts, since later ones are remainders or hedges. */
    synchronized void addSamples(List<Sample> attempts) {
        Map<Integer, Sample> samples = new LinkedHashMap<>();
        attempts.forEach(sample -> samples.putIfAbsent(sample.workerId, sample));
        if (samples.size() < 2 || computeMedian(samples.values(), Sample::elapsedNanos) < MIN_MEDIAN_NANOS) {
            return;
        }
        ToDoubleFunction<Sample> normalizedLogRate =
                sample -> sample.getLogRate() - getEstimate(sample.workerId).logSpeed;
        double reference = computeMedian(samples.values(), normalizedLogRate);
        samples.forEach((workerId, sample) -> estimatesByWorker.put(
                workerId, getEstimate(workerId).plusDeviation(normalizedLogRate.applyAsDouble(sample) - reference)));
    }

    private static double computeMedian(Collection<Sample> samples, ToDoubleFunction<Sample> measure) {
        return Quantiles.median()
                .computeInPlace(samples.stream().mapToDouble(measure).toArray());
    }
}
