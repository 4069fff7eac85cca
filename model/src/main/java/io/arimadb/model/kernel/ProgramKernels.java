package io.arimadb.model.kernel;

import static io.arimadb.model.series.ChunkValues.LANE_COUNT;

/** The kernels of one program: for a single lane, and for a chunk's interleaved lanes. */
record ProgramKernels(Program program, TieredKernel singleLane, TieredKernel interleaved) {
    ProgramKernels(Program program, int[] maxLags) {
        this(program, new TieredKernel(program, maxLags, 1), new TieredKernel(program, maxLags, LANE_COUNT));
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
