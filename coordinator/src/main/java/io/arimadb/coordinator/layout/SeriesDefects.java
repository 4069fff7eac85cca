package io.arimadb.coordinator.layout;

import io.arimadb.model.gaps.Defect;
import java.util.List;

/** The first gaps and duplicate times of a series in time order, and how many it has in all. */
public record SeriesDefects(List<Defect> earliest, long gapCount, long duplicateCount) {}
