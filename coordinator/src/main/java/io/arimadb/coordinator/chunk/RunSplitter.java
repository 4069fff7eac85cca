package io.arimadb.coordinator.chunk;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntToDoubleFunction;

/**
 * Divides chunks between their candidate workers so that all finish at about the same time. A <i>run</i> is consecutive
 * chunks with the same candidates. It is cut into at most one piece for each, in the candidates' order.
 */
final class RunSplitter {
    /** Each sweep moves load one run further, where the runs' candidates overlap. */
    private static final int MAX_SWEEP_COUNT = 16;

    private RunSplitter() {}

    private static final class Load {
        final double capacity;
        double rowCount;

        Load(double capacity) {
            this.capacity = capacity;
        }
    }

    private record Run(List<Integer> workerIds, List<Load> loads, double meanRowCount, int[] pieceLengths) {
        /** Takes the run off its workers, and gives each chunk to the one that would finish it first. */
        boolean redistribute() {
            int[] previousLengths = pieceLengths.clone();
            addLoads(-1);
            Arrays.fill(pieceLengths, 0);
            for (int remaining = Arrays.stream(previousLengths).sum(); remaining > 0; remaining--) {
                int best = getPrimaryIndex(loads.size());
                for (int i = 0; i < pieceLengths.length; i++) {
                    best = getFinishTime(i) < getFinishTime(best) ? i : best;
                }
                pieceLengths[best]++;
            }
            addLoads(1);
            return !Arrays.equals(previousLengths, pieceLengths);
        }

        void addLoads(int sign) {
            for (int i = 0; i < pieceLengths.length; i++) {
                loads.get(i).rowCount += sign * pieceLengths[i] * meanRowCount;
            }
        }

        private double getFinishTime(int index) {
            return (loads.get(index).rowCount + (pieceLengths[index] + 1) * meanRowCount) / loads.get(index).capacity;
        }
    }

    /** Returns the index of the candidate that a run starts on, and stays on if nothing is gained. */
    static int getPrimaryIndex(int candidateCount) {
        return candidateCount / 2;
    }

    /** Returns a worker for each chunk, from its nonempty list in {@code candidates}. */
    static int[] assignWorkers(List<Chunk> chunks, List<List<Integer>> candidates, IntToDoubleFunction capacities) {
        Map<Integer, Load> loadsByWorker = new HashMap<>();
        List<Run> runs = new ArrayList<>();
        for (int index = 0; index < chunks.size(); ) {
            List<Integer> workerIds = candidates.get(index);
            int length = 0;
            double rowCount = 0;
            for (; index < chunks.size() && candidates.get(index).equals(workerIds); index++, length++) {
                rowCount += chunks.get(index).storedRowCount;
            }
            List<Load> loads = workerIds.stream()
                    .map(id -> loadsByWorker.computeIfAbsent(id, _ -> new Load(capacities.applyAsDouble(id))))
                    .toList();
            Run run = new Run(workerIds, loads, rowCount / length, new int[workerIds.size()]);
            run.pieceLengths[getPrimaryIndex(workerIds.size())] = length;
            run.addLoads(1);
            runs.add(run);
        }
        boolean hasChanged = true;
        for (int sweep = 0; hasChanged && sweep < MAX_SWEEP_COUNT; sweep++) {
            hasChanged = false;
            for (Run run : runs) {
                hasChanged |= run.workerIds.size() > 1 && run.redistribute();
            }
        }
        int[] assigned = new int[chunks.size()];
        int index = 0;
        for (Run run : runs) {
            for (int i = 0; i < run.pieceLengths.length; i++) {
                Arrays.fill(assigned, index, index + run.pieceLengths[i], run.workerIds.get(i));
                index += run.pieceLengths[i];
            }
        }
        return assigned;
    }

    /** Returns the time of the last worker to finish, in rows per unit of capacity. */
    static double computeMakespan(List<Chunk> chunks, int[] workerIds, IntToDoubleFunction capacities) {
        Map<Integer, Double> times = new HashMap<>();
        for (int i = 0; i < workerIds.length; i++) {
            times.merge(
                    workerIds[i], chunks.get(i).storedRowCount / capacities.applyAsDouble(workerIds[i]), Double::sum);
        }
        return times.values().stream().mapToDouble(Double::doubleValue).max().orElse(0);
    }
}
