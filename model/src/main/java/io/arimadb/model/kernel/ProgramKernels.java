package io.arimadb.model.kernel;

import static io.arimadb.model.series.ChunkValues.LANE_COUNT;

import io.arimadb.model.kernel.Program.Filter;
import java.util.List;

/** The kernels of one program: for a single lane, and for a chunk's interleaved lanes. */
record ProgramKernels(Program program, TieredKernel singleLane, TieredKernel interleaved) {
    /** {@code layout} applies to the interleaved lanes. */
    static ProgramKernels create(Program program, LoopLayout layout) {
        return new ProgramKernels(
                program,
                new TieredKernel(program, LoopLayout.createUnconstrained(program, layout.maxLags()), 1),
                new TieredKernel(program, layout, LANE_COUNT));
    }

    static ProgramKernels createForFilters(List<Filter> filters, int[] maxLags) {
        Program program = new Program(filters, List.of());
        return create(program, LoopLayout.createUnconstrained(program, maxLags));
    }

    Kernel selectKernel(KernelKind kind, int laneCount, Precision precision) {
        if (precision == Precision.COMPENSATED) {
            return laneCount == 1 || kind == KernelKind.SCALAR
                    ? new CompensatedScalarKernel(program)
                    : new CompensatedVectorKernel(program);
        }
        return (laneCount == 1 ? singleLane : interleaved).selectKernel(kind);
    }
}
