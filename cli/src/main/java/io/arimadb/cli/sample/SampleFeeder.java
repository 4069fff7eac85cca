package io.arimadb.cli.sample;

import java.time.ZonedDateTime;
import java.util.List;
import java.util.Random;

/** Generates the half-hourly consumption of a feeder's meters. They share the weather and one autoregressive factor. */
final class SampleFeeder {
    /** A kind of customer, with its mean consumption in kWh and the relative increase for each heating degree. */
    enum Customer {
        HOME(0.25, 0.02),
        HEAT_PUMP(0.3, 0.11),
        BUSINESS(1.1, 0.015);

        private final double baseKwh;
        private final double heatingSlope;

        Customer(double baseKwh, double heatingSlope) {
            this.baseKwh = baseKwh;
            this.heatingSlope = heatingSlope;
        }

        private double computeProfile(double hour, boolean isWorkday) {
            if (this == BUSINESS) {
                return 0.5 + (isWorkday ? 1.2 : 0.15) * (computePeak(hour, 10, 2.2) + computePeak(hour, 15, 2.4));
            }
            double daytime = isWorkday
                    ? 0.7 * computePeak(hour, 7, 1.1) + 0.3 * computePeak(hour, 13, 3)
                    : 0.9 * computePeak(hour, 11.5, 2.8);
            return 0.5 + daytime + 1.2 * computePeak(hour, 19, 2.1);
        }

        private static double computePeak(double hour, double center, double width) {
            double distance = Math.IEEEremainder(hour - center, 24) / width;
            return StrictMath.exp(-distance * distance / 2);
        }
    }

    private final List<ZonedDateTime> times;
    private final SampleWeather weather;
    private final Random random;
    private final double businessShare;
    private final double[] logFactors;

    SampleFeeder(List<ZonedDateTime> times, SampleWeather weather, Random random) {
        this.times = times;
        this.weather = weather;
        this.random = random;
        businessShare = 0.05 + 0.3 * random.nextDouble();
        logFactors = new double[times.size()];
        for (int index = 1; index < logFactors.length; index++) {
            logFactors[index] = 0.97 * logFactors[index - 1] + 0.008 * random.nextGaussian();
        }
    }

    Customer drawCustomer() {
        if (random.nextDouble() < businessShare) {
            return Customer.BUSINESS;
        }
        return random.nextDouble() < 0.35 ? Customer.HEAT_PUMP : Customer.HOME;
    }

    /** Returns the kWh of a new meter at each of the times. */
    double[] generateReadings(Customer customer) {
        double scale = customer.baseKwh * StrictMath.exp(0.3 * random.nextGaussian());
        double hourShift = 0.5 * random.nextGaussian();
        double logNoise = 0;
        double[] readings = new double[times.size()];
        for (int index = 0; index < readings.length; index++) {
            ZonedDateTime time = times.get(index);
            logNoise = 0.6 * logNoise + 0.08 * random.nextGaussian();
            readings[index] = scale
                    * customer.computeProfile(
                            SampleCalendar.getClockHour(time) + hourShift, SampleCalendar.isWorkday(time.toLocalDate()))
                    * (1 + customer.heatingSlope * weather.getHeatingDegrees(index / 2))
                    * StrictMath.exp(logFactors[index] + logNoise);
        }
        return readings;
    }
}
