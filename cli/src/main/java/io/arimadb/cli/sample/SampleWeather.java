package io.arimadb.cli.sample;

import java.time.Duration;
import java.time.ZonedDateTime;
import java.util.List;
import java.util.Random;

/** Hourly temperatures in degrees Celsius: an annual cycle, a daily cycle and an autoregression that decays over three days. */
final class SampleWeather {
    private static final double COMFORT_TEMPERATURE = 15;
    private static final double BUILDING_MEMORY_HOURS = 6;

    private final List<ZonedDateTime> times;
    private final double[] temperatures;
    private final double[] heatingDegrees;

    SampleWeather(Random random) {
        times = SampleCalendar.listTimes(SampleCalendar.NEXT_DAY.plusDays(1), Duration.ofHours(1));
        temperatures = new double[times.size()];
        heatingDegrees = new double[times.size()];
        double tendency = 0;
        double deviation = 0;
        double buildingTemperature = COMFORT_TEMPERATURE;
        for (int index = 0; index < times.size(); index++) {
            ZonedDateTime time = times.get(index);
            tendency = 0.85 * tendency + 0.09 * random.nextGaussian();
            deviation = 0.986 * deviation + tendency;
            double annualCycle = -StrictMath.cos(2 * Math.PI * (time.getDayOfYear() - 20) / 365.25);
            double dailyCycle = StrictMath.cos(2 * Math.PI * (time.getHour() - 15) / 24);
            temperatures[index] = 10 + 9.5 * annualCycle + (3.5 + 1.5 * annualCycle) * dailyCycle + deviation;
            buildingTemperature += (temperatures[index] - buildingTemperature) / BUILDING_MEMORY_HOURS;
            heatingDegrees[index] = Math.max(0, COMFORT_TEMPERATURE - buildingTemperature);
        }
    }

    List<ZonedDateTime> getTimes() {
        return times;
    }

    double getTemperature(int hourIndex) {
        return temperatures[hourIndex];
    }

    /** Returns the degrees by which the smoothed temperature is below that at which heating starts. */
    double getHeatingDegrees(int hourIndex) {
        return heatingDegrees[hourIndex];
    }
}
