"""The conditional sum of squares of docs/estimator.md, written from that page alone."""

import math
import re
from collections.abc import Iterator

import numpy as np

PARAMETER_COLUMNS = ["ar_params", "ma_params", "seasonal_ar_params", "seasonal_ma_params"]


class CssModel:
    def __init__(self, fit: dict, series: np.ndarray) -> None:
        factors = re.findall(r"\((\d+),(\d+),(\d+)\)(?:\[(\d+)])?", fit["model"])
        self._factors = [(int(p), int(d), int(q), int(period or 1)) for p, d, q, period in factors]
        self._series = series
        self._differenced = series
        for _, d, _, period in self._factors:
            for _ in range(d):
                self._differenced = self._differenced[period:] - self._differenced[:-period]
        groups = [fit[column] or [] for column in PARAMETER_COLUMNS]
        self._group_ends = np.cumsum([len(group) for group in groups])
        self.coefficients = np.array(sum(groups, []) + ([] if fit["mean"] is None else [fit["mean"]]))

    def compute_variance_and_likelihood(self) -> tuple[float, float]:
        ar, ma, mean = self._expand_polynomials(self.coefficients)
        variance = np.mean(run_recurrence(np.convolve(self._differenced - mean, ar, "valid"), ma) ** 2)
        return variance, -len(self._differenced) / 2 * (1 + math.log(2 * math.pi * variance))

    def compute_step_to_minimum(self) -> np.ndarray:
        """Returns the Gauss-Newton step, from central differences."""
        derivatives = [
            (self._filter_series(self.coefficients + shift) - self._filter_series(self.coefficients - shift)) / 2e-6
            for shift in 1e-6 * np.eye(len(self.coefficients))
        ]
        # The normal equations, since numpy.linalg.lstsq of NumPy 1.24 gave wrong solutions for 2,500,000 rows.
        gradient = np.einsum("ik,k->i", derivatives, self._filter_series(self.coefficients))
        return -np.linalg.solve(np.einsum("ik,jk->ij", derivatives, derivatives), gradient)

    def compute_forecast(self, step_count: int) -> list[float] | None:
        """Returns None if the forecast still depends on how the recurrence starts."""
        ar, ma, mean = self._expand_polynomials(self.coefficients)
        if np.abs(compute_inverse_weights(ma, len(self._series) // 2)[-len(ma) :]).max() > 1e-12:
            return None
        constant = mean * ar.sum()
        for _, d, _, period in self._factors:
            for _ in range(d):
                ar = np.convolve(ar, create_polynomial([-1], period))
        values, residuals = list(self._series[-len(ar) :]), list(self._filter_series(self.coefficients)[-len(ma) :])
        for _ in range(step_count):
            values.append(constant - ar[1:] @ values[: -len(ar) : -1] + ma[1:] @ residuals[: -len(ma) : -1])
            residuals.append(0)
        return values[-step_count:]

    def _filter_series(self, coefficients: np.ndarray) -> np.ndarray:
        """Returns the residuals, faster than the recurrence."""
        ar, ma, mean = self._expand_polynomials(coefficients)
        inputs = np.convolve(self._differenced - mean, ar, "valid")
        size = 1 << (2 * len(inputs)).bit_length()
        spectrum = np.fft.rfft(inputs, size) * np.fft.rfft(compute_inverse_weights(ma, len(inputs)), size)
        return np.fft.irfft(spectrum)[: len(inputs)]

    def _expand_polynomials(self, coefficients: np.ndarray) -> tuple[np.ndarray, np.ndarray, float]:
        *groups, mean = np.split(coefficients, self._group_ends)
        ar_values: Iterator[float] = iter([*groups[0], *groups[2]])
        ma_values: Iterator[float] = iter([*groups[1], *groups[3]])
        ar, ma = np.ones(1), np.ones(1)
        for p, _, q, period in self._factors:
            ar = np.convolve(ar, create_polynomial([-next(ar_values) for _ in range(p)], period))
            ma = np.convolve(ma, create_polynomial([next(ma_values) for _ in range(q)], period))
        return ar, ma, mean.sum()


def create_polynomial(coefficients: list[float], period: int) -> np.ndarray:
    polynomial = np.zeros(len(coefficients) * period + 1)
    polynomial[::period] = [1, *coefficients]
    return polynomial


def run_recurrence(inputs: np.ndarray, ma: np.ndarray) -> np.ndarray:
    terms = [(lag, weight) for lag, weight in enumerate(ma.tolist()) if lag and weight]
    outputs = [0.0] * len(ma)
    for value in inputs.tolist():
        for lag, weight in terms:
            value -= weight * outputs[-lag]
        outputs.append(value)
    return np.array(outputs[len(ma) :])


def compute_inverse_weights(ma: np.ndarray, max_length: int) -> np.ndarray:
    """Returns the impulse response of 1 / `ma`, until it has decayed."""
    length = 32 * len(ma)
    while True:
        weights = run_recurrence(np.eye(1, min(length, max_length))[0], ma)
        if length >= max_length or np.abs(weights[-len(ma) :]).max() < 1e-18:
            return weights
        length *= 2
