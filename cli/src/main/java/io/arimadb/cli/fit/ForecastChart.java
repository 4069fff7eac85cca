package io.arimadb.cli.fit;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.arimadb.cli.client.ResultTable;
import io.arimadb.coordinator.option.OptionTypes;
import io.arimadb.expression.type.ColumnTypes;
import io.arimadb.expression.type.PgType;
import java.awt.BasicStroke;
import java.awt.Color;
import java.awt.Font;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TimeZone;
import org.jfree.chart.ChartUtils;
import org.jfree.chart.JFreeChart;
import org.jfree.chart.axis.DateAxis;
import org.jfree.chart.axis.NumberAxis;
import org.jfree.chart.axis.ValueAxis;
import org.jfree.chart.plot.XYPlot;
import org.jfree.chart.renderer.xy.DeviationRenderer;
import org.jfree.chart.ui.RectangleInsets;
import org.jfree.data.xy.YIntervalSeries;
import org.jfree.data.xy.YIntervalSeriesCollection;
import org.jspecify.annotations.Nullable;

/**
 * A chart of recent readings, a forecast and its prediction interval.
 *
 * @param timeZone the zone of the fit, which only a {@code timestamptz} has
 * @param history has the columns {@code time} and {@code reading}
 * @param forecast has the columns of {@code arima_forecast}
 */
record ForecastChart(
        String title,
        String valueLabel,
        @Nullable String timeZone,
        ResultTable history,
        ResultTable forecast,
        double level) {
    private static final int WIDTH = 1200;
    private static final int HEIGHT = 480;
    private static final Color READING_COLOR = new Color(0x404040);
    private static final Color FORECAST_COLOR = new Color(0x1f6fd0);
    private static final Color GRID_COLOR = new Color(0xd8d8d8);

    void writePng(Path file) throws IOException {
        YIntervalSeriesCollection dataset = new YIntervalSeriesCollection();
        dataset.addSeries(createSeries("Readings", history, "reading", "reading", "reading"));
        String percentage = BigDecimal.valueOf(level).movePointRight(2).toPlainString();
        dataset.addSeries(createSeries(
                "Forecast with " + percentage + "% interval", forecast, "forecast", "lower_bound", "upper_bound"));

        NumberAxis valueAxis = new NumberAxis(valueLabel);
        valueAxis.setAutoRangeIncludesZero(false);
        XYPlot plot = new XYPlot(dataset, createTimeAxis(), valueAxis, createRenderer());
        plot.setDomainGridlinePaint(GRID_COLOR);
        plot.setRangeGridlinePaint(GRID_COLOR);
        plot.setOutlineVisible(false);
        Font font = new Font(Font.SANS_SERIF, Font.PLAIN, 14);
        for (ValueAxis axis : List.of(plot.getDomainAxis(), valueAxis)) {
            axis.setLabelFont(font);
            axis.setTickLabelFont(font);
            axis.setLowerMargin(0.02);
            axis.setUpperMargin(0.02);
        }
        JFreeChart chart = new JFreeChart(title, font.deriveFont(18f), plot, true);
        chart.setBackgroundPaint(Color.WHITE);
        chart.setPadding(new RectangleInsets(8, 4, 4, 24));
        chart.getLegend().setItemFont(font);
        ChartUtils.saveChartAsPNG(file.toFile(), chart, WIDTH, HEIGHT);
    }

    private ValueAxis createTimeAxis() {
        if (forecast.rows().getFirst().get("time") instanceof String time) {
            if (!time.endsWith("+00")) {
                return new DateAxis("Time", TimeZone.getTimeZone(ZoneOffset.UTC), Locale.ENGLISH);
            }
            String zone = requireNonNullElse(timeZone, "UTC");
            return new DateAxis(
                    "Time (" + zone + ")",
                    TimeZone.getTimeZone(OptionTypes.parseZone("time_zone", zone)),
                    Locale.ENGLISH);
        }
        NumberAxis axis = new NumberAxis("Time");
        axis.setAutoRangeIncludesZero(false);
        axis.setStandardTickUnits(NumberAxis.createIntegerTickUnits());
        return axis;
    }

    private static DeviationRenderer createRenderer() {
        DeviationRenderer renderer = new DeviationRenderer(true, false);
        renderer.setSeriesPaint(0, READING_COLOR);
        renderer.setSeriesStroke(0, new BasicStroke(1.4f, BasicStroke.CAP_ROUND, BasicStroke.JOIN_ROUND));
        renderer.setSeriesPaint(1, FORECAST_COLOR);
        renderer.setSeriesFillPaint(1, FORECAST_COLOR);
        renderer.setSeriesStroke(1, new BasicStroke(2f, BasicStroke.CAP_ROUND, BasicStroke.JOIN_ROUND));
        renderer.setAlpha(0.2f);
        return renderer;
    }

    private static YIntervalSeries createSeries(
            String name, ResultTable table, String valueColumn, String lowerColumn, String upperColumn) {
        YIntervalSeries series = new YIntervalSeries(name);
        for (Map<String, @Nullable Object> row : table.rows()) {
            if (row.get(valueColumn) instanceof Number value
                    && row.get(lowerColumn) instanceof Number lower
                    && row.get(upperColumn) instanceof Number upper
                    && Double.isFinite(value.doubleValue())) {
                series.add(
                        toAxisValue(requireNonNull(row.get("time"))),
                        value.doubleValue(),
                        lower.doubleValue(),
                        upper.doubleValue());
            }
        }
        return series;
    }

    /** A date axis counts milliseconds. */
    private static double toAxisValue(Object time) {
        return time instanceof Number number
                ? number.doubleValue()
                : ColumnTypes.toKey(PgType.TIMESTAMPTZ.parseText(time.toString(), ZoneOffset.UTC)) / 1000.0;
    }
}
