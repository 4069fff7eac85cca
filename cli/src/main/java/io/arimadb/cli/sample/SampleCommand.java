package io.arimadb.cli.sample;

import static io.arimadb.cli.sample.SampleCalendar.NEXT_DAY;
import static java.nio.file.StandardOpenOption.CREATE_NEW;

import com.google.common.base.Ascii;
import io.arimadb.cli.client.InvalidInputException;
import io.arimadb.cli.client.UsageException;
import java.io.IOException;
import java.io.Writer;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZonedDateTime;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * {@code arimadb sample}, which writes the files that docs/manual.md analyzes. Their bytes depend only on the options, since the algorithms of {@link Random}
 * and {@link StrictMath} are specified.
 */
@Command(name = "sample", description = "Writes the manual's CSV files of generated meters, weather and holidays.")
public final class SampleCommand implements Callable<Integer> {
    private static final int METERS_PER_FEEDER = 20;
    private static final double GAP_PROBABILITY = 0.15;
    private static final int MAX_GAP_LENGTH = 48;

    // The defects, besides gaps, that the manual finds.
    private static final int WATT_HOUR_METER = 7;
    private static final LocalDate WATT_HOUR_DAY = LocalDate.of(2024, 2, 12);
    private static final int RESENT_METER = 12;
    private static final LocalDate RESENT_DAY = LocalDate.of(2024, 1, 17);
    private static final int OUTAGE_FEEDER = 1;
    private static final LocalDateTime OUTAGE_START = LocalDateTime.of(2024, 3, 12, 14, 0);

    @Parameters(paramLabel = "DIR", description = "The output directory. It must not contain the files yet.")
    Path outputDirectory;

    @Option(
            names = "--feeders",
            paramLabel = "N",
            description = "The number of feeders, each with 20 meters and 6 MB (default: ${DEFAULT-VALUE}).")
    int feederCount = 5;

    @Option(names = "--seed", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
    long seed = 1;

    @Override
    public Integer call() throws IOException {
        UsageException.checkOptions(() -> {
            if (feederCount < 1) {
                throw new InvalidInputException("--feeders is %s; expected at least 1", feederCount);
            }
        });
        Files.createDirectories(outputDirectory);
        Random random = new Random(seed);
        SampleWeather weather = new SampleWeather(random);
        writeWeather(weather);
        writeHolidays();
        writeMeters(weather, random);
        return 0;
    }

    private void writeWeather(SampleWeather weather) throws IOException {
        try (Writer history = createFile("weather.csv", "ts,temperature");
                Writer update = createFile("new-weather.csv", "ts,temperature")) {
            for (int index = 0; index < weather.getTimes().size(); index++) {
                ZonedDateTime time = weather.getTimes().get(index);
                (time.toLocalDate().isAfter(NEXT_DAY) ? update : history)
                        .write(time.toInstant() + "," + formatDecimal(weather.getTemperature(index), 1) + "\n");
            }
        }
    }

    private void writeHolidays() throws IOException {
        try (Writer file = createFile("holidays.csv", "day,name")) {
            for (Map.Entry<LocalDate, String> holiday : SampleCalendar.HOLIDAYS.entrySet()) {
                file.write(holiday.getKey() + "," + holiday.getValue() + "\n");
            }
        }
    }

    private void writeMeters(SampleWeather weather, Random random) throws IOException {
        List<ZonedDateTime> times = SampleCalendar.listTimes(NEXT_DAY, Duration.ofMinutes(30));
        List<LocalDateTime> localTimes =
                times.stream().map(ZonedDateTime::toLocalDateTime).toList();
        try (Writer meters = createFile("meters.csv", "meter_id,feeder,customer");
                Writer history = createFile("readings.csv", "meter_id,ts,kwh");
                Writer update = createFile("new-readings.csv", "meter_id,ts,kwh")) {
            int meterNumber = 0;
            for (int feederNumber = 1; feederNumber <= feederCount; feederNumber++) {
                SampleFeeder feeder = new SampleFeeder(times, weather, random);
                for (int count = 0; count < METERS_PER_FEEDER; count++) {
                    String meterId = String.format(Locale.ROOT, "M%03d", ++meterNumber);
                    SampleFeeder.Customer customer = feeder.drawCustomer();
                    meters.write(meterId + ",F" + feederNumber + "," + Ascii.toLowerCase(customer.name()) + "\n");
                    double[] readings = feeder.generateReadings(customer);
                    addDefects(readings, localTimes, feederNumber, meterNumber, random);
                    writeRows(history, meterId, readings, localTimes, SampleCalendar.FIRST_DAY, NEXT_DAY.minusDays(1));
                    if (meterNumber == RESENT_METER) {
                        writeRows(history, meterId, readings, localTimes, RESENT_DAY, RESENT_DAY);
                    }
                    writeRows(update, meterId, readings, localTimes, NEXT_DAY, NEXT_DAY);
                }
            }
        }
    }

    /** A missing reading becomes NaN. */
    private static void addDefects(
            double[] readings, List<LocalDateTime> times, int feederNumber, int meterNumber, Random random) {
        for (int index = 0; index < readings.length; index++) {
            LocalDateTime time = times.get(index);
            if (meterNumber == WATT_HOUR_METER && time.toLocalDate().equals(WATT_HOUR_DAY)) {
                readings[index] *= 1000;
            }
            if (feederNumber == OUTAGE_FEEDER
                    && !time.isBefore(OUTAGE_START)
                    && time.isBefore(OUTAGE_START.plusHours(1))) {
                readings[index] *= 0.6;
            }
        }
        if (random.nextDouble() < GAP_PROBABILITY) {
            // No gap is in the first 30 days, which hold the repeated hour, or in the last two.
            int start = 30 * 48 + random.nextInt(readings.length - 32 * 48 - MAX_GAP_LENGTH);
            Arrays.fill(readings, start, start + 1 + random.nextInt(MAX_GAP_LENGTH), Double.NaN);
        }
    }

    private static void writeRows(
            Writer file,
            String meterId,
            double[] readings,
            List<LocalDateTime> times,
            LocalDate firstDay,
            LocalDate lastDay)
            throws IOException {
        for (int index = 0; index < readings.length; index++) {
            LocalDate day = times.get(index).toLocalDate();
            if (!Double.isNaN(readings[index]) && !day.isBefore(firstDay) && !day.isAfter(lastDay)) {
                file.write(meterId + "," + day + " " + times.get(index).toLocalTime() + ","
                        + formatDecimal(readings[index], 3) + "\n");
            }
        }
    }

    private static String formatDecimal(double value, int digitCount) {
        return BigDecimal.valueOf(Math.round(value * StrictMath.pow(10, digitCount)), digitCount)
                .toPlainString();
    }

    private Writer createFile(String name, String header) throws IOException {
        Writer file = Files.newBufferedWriter(outputDirectory.resolve(name), CREATE_NEW);
        file.write(header + "\n");
        return file;
    }
}
