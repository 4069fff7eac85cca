package io.arimadb.rpc.chunk;

import com.google.common.primitives.ImmutableIntArray;
import io.arimadb.model.draw.BreakShift;
import io.arimadb.model.gaps.Defect;
import io.arimadb.model.gaps.GapFill;
import io.arimadb.model.gaps.GridSelection;
import io.arimadb.model.gaps.GridStatistics;
import io.arimadb.model.gaps.Seasons;
import io.arimadb.model.gaps.SpacingRuns;
import io.arimadb.model.grid.Schedule;
import io.arimadb.model.readings.TimeGrid;
import io.arimadb.rpc.proto.BreakShiftMessage;
import io.arimadb.rpc.proto.DefectMessage;
import io.arimadb.rpc.proto.DrawInputs;
import io.arimadb.rpc.proto.GapFillMessage;
import io.arimadb.rpc.proto.GridPlacement;
import io.arimadb.rpc.proto.GridStatisticsMessage;
import io.arimadb.rpc.proto.ScheduleMessage;
import io.arimadb.rpc.proto.TimeGridMessage;
import java.util.List;
import java.util.Optional;

/** Converts between the messages of {@code time_grid.proto} and the types that they carry. */
public final class GridMessages {
    private GridMessages() {}

    public static TimeGridMessage toMessage(TimeGrid grid) {
        return TimeGridMessage.newBuilder()
                .setKind(grid.kind().name())
                .setStep(grid.step())
                .setPhase(grid.phase())
                .setKeysPerDay(grid.keysPerDay())
                .setOffsetInMonth(grid.offsetInMonth())
                .setZoneId(grid.zoneId())
                .build();
    }

    public static DefectMessage toMessage(Defect defect) {
        return DefectMessage.newBuilder()
                .setIsGap(defect.kind() == Defect.Kind.GAP)
                .setFirstKey(defect.firstKey())
                .setLastKey(defect.lastKey())
                .setCount(defect.count())
                .build();
    }

    public static Defect toDefect(DefectMessage message) {
        Defect.Kind kind = message.getIsGap() ? Defect.Kind.GAP : Defect.Kind.DUPLICATE;
        return new Defect(kind, message.getFirstKey(), message.getLastKey(), message.getCount());
    }

    public static ScheduleMessage toMessage(Schedule schedule) {
        return ScheduleMessage.newBuilder()
                .setGrid(toMessage(schedule.grid()))
                .setCycleLength(schedule.cycleLength())
                .addAllRunBounds(schedule.runBounds().asList())
                .build();
    }

    public static GridPlacement toMessage(GridSelection selection, GapFill fill) {
        GridPlacement.Builder placement = GridPlacement.newBuilder()
                .setGrid(toMessage(selection.grid()))
                .setOmitsDistantRows(selection.omitsDistantRows())
                .setFill(GapFillMessage.newBuilder()
                        .setKind(fill.kind().name())
                        .addAllPeriods(fill.seasons().periods())
                        .setIsDifferenced(fill.seasons().isDifferenced())
                        .setMaxGapLength(fill.maxGapLength())
                        .setHasSections(fill.hasSections()));
        Optional.ofNullable(selection.previousKey()).ifPresent(placement::setPreviousKey);
        Optional.ofNullable(selection.nextKey()).ifPresent(placement::setNextKey);
        return placement.build();
    }

    public static GridStatisticsMessage toMessage(GridStatistics statistics) {
        return GridStatisticsMessage.newBuilder()
                .setReadingCount(statistics.readingCount())
                .setFirstKey(statistics.firstKey())
                .setLast(ChunkMessages.toMessage(statistics.last()))
                .setGaps(ChunkMessages.toMessage(statistics.gaps()))
                .setMissingCount(statistics.missingCount())
                .setFilledCount(statistics.filledCount())
                .setOffGridRows(ChunkMessages.toMessage(statistics.offGridRows()))
                .setRowCount(statistics.runs().rowCount())
                .setLeadingRun(toMessage(statistics.runs().leading()))
                .setTrailingRun(toMessage(statistics.runs().trailing()))
                .setLongestRun(toMessage(statistics.runs().longest()))
                .build();
    }

    private static GridStatisticsMessage.Run toMessage(SpacingRuns.Run run) {
        return GridStatisticsMessage.Run.newBuilder()
                .setStartKey(run.startKey())
                .setSpacing(run.spacing())
                .setLength(run.length())
                .build();
    }

    public static DrawInputs toMessage(List<BreakShift> shifts, double[] edgeValues, boolean endsSection) {
        DrawInputs.Builder inputs = DrawInputs.newBuilder()
                .setEndsSection(endsSection)
                .setEdgeValues(ChunkMessages.encodeDoubles(edgeValues));
        shifts.forEach(shift -> inputs.addShifts(BreakShiftMessage.newBuilder()
                .setLastKey(shift.lastKey())
                .addAllLevels(shift.levels())
                .setSlope(shift.slope())));
        return inputs.build();
    }

    public static List<BreakShift> toShifts(DrawInputs inputs) {
        return inputs.getShiftsList().stream()
                .map(shift -> new BreakShift(shift.getLastKey(), shift.getLevelsList(), shift.getSlope()))
                .toList();
    }

    public static TimeGrid toGrid(TimeGridMessage message) {
        return new TimeGrid(
                TimeGrid.Kind.valueOf(message.getKind()),
                message.getStep(),
                message.getPhase(),
                message.getKeysPerDay(),
                message.getOffsetInMonth(),
                message.getZoneId());
    }

    public static Schedule toSchedule(ScheduleMessage message) {
        return new Schedule(
                toGrid(message.getGrid()),
                message.getCycleLength(),
                ImmutableIntArray.copyOf(message.getRunBoundsList()));
    }

    public static GridSelection toSelection(GridPlacement placement) {
        return new GridSelection(
                toGrid(placement.getGrid()),
                placement.hasPreviousKey() ? placement.getPreviousKey() : null,
                placement.hasNextKey() ? placement.getNextKey() : null,
                placement.getOmitsDistantRows());
    }

    public static GapFill toFill(GridPlacement placement) {
        GapFillMessage fill = placement.getFill();
        return new GapFill(
                GapFill.Kind.valueOf(fill.getKind()),
                new Seasons(fill.getPeriodsList(), fill.getIsDifferenced()),
                fill.getMaxGapLength(),
                fill.getHasSections());
    }

    public static GridStatistics toStatistics(GridStatisticsMessage message) {
        return new GridStatistics(
                message.getReadingCount(),
                message.getFirstKey(),
                ChunkMessages.toReading(message.getLast()),
                ChunkMessages.toOccurrences(message.getGaps()),
                message.getMissingCount(),
                message.getFilledCount(),
                ChunkMessages.toOccurrences(message.getOffGridRows()),
                new SpacingRuns(
                        message.getRowCount(),
                        toRun(message.getLeadingRun()),
                        toRun(message.getTrailingRun()),
                        toRun(message.getLongestRun())));
    }

    private static SpacingRuns.Run toRun(GridStatisticsMessage.Run run) {
        return new SpacingRuns.Run(run.getStartKey(), run.getSpacing(), run.getLength());
    }
}
