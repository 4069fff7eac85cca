"""Checks a history against the promises. Each check yields its violations."""

import re
from collections import Counter
from collections.abc import Iterator

import numpy as np

from css import CssModel
from history import History, Operation, SearchResult
from linearizer import NotLinearizableError, linearize_operations
from reference import SEQUENTIAL_SERIES
from searches import COEFFICIENT_COLUMNS, MODEL_COLUMNS, Search
from session import RETRYABLE_CODES
from tables import parse_cell

# P1, and the absolute tolerance of docs/iteration.md for coefficients near 0.
RELATIVE_TOLERANCE = 1e-6
ABSOLUTE_TOLERANCE = 1e-13
CSS_OPTIONS = {"orders", "series_ids", "series_mode", "initial_values"}
# The command line prints no SQLSTATE.
RETRYABLE_MESSAGE = re.compile(r"connect|I/O error|shutting down|concurrent transaction|is unavailable")


def check_errors(history: History) -> Iterator[str]:
    for error in history.errors:
        is_retryable_command = error.code == "command" and RETRYABLE_MESSAGE.search(error.message)
        if error.code not in RETRYABLE_CODES | {"23505"} and not is_retryable_command:
            yield f"errors: {error.code} {error.message} for {error.request}"


def check_table(history: History, table_name: str, search_states: dict[Operation, np.ndarray]) -> Iterator[str]:
    """Adds to `search_states` the state that each search must have fitted."""
    operations = [operation for operation in history.operations if operation.table_name == table_name]
    try:
        search_states.update(linearize_operations(history.initial_states[table_name], operations))
    except NotLinearizableError as error:
        yield f"P7, snapshots or primary keys: {error}"


def check_search(operation: Operation, state: np.ndarray, counts: Counter) -> Iterator[str]:
    result = operation.result
    for violations in (
        check_status(result),
        check_passes(result, operation.request, counts),
        check_reference(result, counts),
        check_sequential_fits(result, counts),
        check_recurrence(result, operation.request, state, counts),
    ):
        yield from (f"{violation}, in {operation}, {result.source}" for violation in violations)


def check_status(result: SearchResult) -> Iterator[str]:
    fits = result.outputs["fits"]
    if len(result.submitted_ids) > 1:
        yield f"request_id: one id names the searches {result.submitted_ids}"
    # A run that ended early has no final fits.
    if result.final_fits is not None and repr(result.final_fits) != repr(fits):
        yield "P3: the fits differ after the final crash"
    for index, fit in enumerate(result.polled_fits):
        if fit["status"] != "complete" and any(fit[column] is not None for column in MODEL_COLUMNS):
            yield f"P3: a partial model {fit}"
        if fit["status"] != "running" and repr(fit | {"rank": None}) != repr(fits[index] | {"rank": None}):
            yield f"P3: the finished fit {fit} became {fits[index]}"


def check_passes(result: SearchResult, search: Search, counts: Counter) -> Iterator[str]:
    for row in result.passes:
        counts["passes"] += 1
        # A pass also counts the rows that fill gaps, and those between pooled series.
        has_filled_rows = row["gap_count"] or search.options.get("series_mode") == "pool"
        surplus = row["rows_merged"] - row["row_count"]
        if row["chunks_merged"] != row["chunk_count"] or surplus < 0 or (surplus and not has_filled_rows):
            yield f"P2: a pass has {row}"


def check_reference(result: SearchResult, counts: Counter) -> Iterator[str]:
    counts["fits compared bit for bit"] += len(result.outputs["fits"])
    counts["failed fits"] += sum(fit["status"] != "complete" for fit in result.outputs["fits"])
    if not any(repr(outputs) == repr(result.outputs) for outputs in result.reference_outputs.values()):
        differences = [
            f"{name} has {row} instead of {expected}"
            for outputs in result.reference_outputs.values()
            for name in outputs
            for row, expected in zip(result.outputs[name], outputs[name])
            if repr(row) != repr(expected)
        ]
        yield f"P4 or P6: the results differ from those without faults: {differences[:1]}"


def check_sequential_fits(result: SearchResult, counts: Counter) -> Iterator[str]:
    fits = [fit for fit in result.outputs["fits"] if fit.get("series_id", SEQUENTIAL_SERIES) == SEQUENTIAL_SERIES]
    for version, expected_fits in result.sequential_fits.items():
        if len(result.cluster_versions) > 1 and repr(result.reference_outputs[version]) != repr(result.outputs):
            continue
        counts["fits compared with --sequential"] += len(fits)
        if [(fit["model"], fit["status"]) for fit in fits] != [(fit["model"], fit["status"]) for fit in expected_fits]:
            yield "P1: the sequential search has other orders or statuses"
            continue
        for fit, expected in zip(fits, expected_fits):
            for column in COEFFICIENT_COLUMNS + ["log_likelihood"]:
                if not is_close(fit[column] or [], expected[column] or [], RELATIVE_TOLERANCE):
                    yield f"P1: {column} of {fit['model']} is {fit[column]}, and sequentially {expected[column]}"


def check_recurrence(result: SearchResult, search: Search, state: np.ndarray, counts: Counter) -> Iterator[str]:
    if search.options.keys() - CSS_OPTIONS or search.options.get("series_mode") == "pool":
        return
    for fit in result.outputs["fits"]:
        series_ids = [fit["series_id"]] if search.fits_each else search.options.get("series_ids")
        meters = [int(parse_cell(series_id)) for series_id in series_ids] if series_ids else range(len(state))
        rows = [state[meter, : search.time_to + 1 if search.time_to else None] for meter in meters]
        series = np.concatenate([row[: np.flatnonzero(~np.isnan(row))[-1] + 1] for row in rows])
        if fit["status"] != "complete" or np.isnan(series).any():
            continue
        counts["fits compared with the recurrence"] += 1
        model = CssModel(fit, series)
        expected = [len(series), *model.compute_variance_and_likelihood()]
        actual = [fit["row_count"], fit["residual_variance"], fit["log_likelihood"]]
        if not is_close(actual, expected, 1e-9):
            yield f"P1 or P4: {fit['model']} has the row count, variance and likelihood {actual} instead of {expected}"
        if fit["rank"] != 1:
            continue
        # On a ridge, the fit has the coefficients of a nested order, and zeros.
        if not fit["at_boundary"] and model.coefficients.all():
            counts["minima confirmed by the recurrence"] += 1
            minimum = model.coefficients + model.compute_step_to_minimum()
            if not is_close(model.coefficients, minimum, RELATIVE_TOLERANCE):
                yield f"P1: {fit['model']} has the coefficients {model.coefficients}, and its minimum {minimum}"
        if "series_mode" not in search.options and (expected := model.compute_forecast(6)):
            counts["forecasts compared with the recurrence"] += 1
            steps = [row for row in result.outputs["forecast"] if row.get("series_id") == fit.get("series_id")]
            if not is_close([row["forecast"] for row in steps], expected, 1e-9):
                yield f"forecasts: {fit['model']} forecasts {steps} instead of {expected}"


def is_close(actual: object, expected: object, relative_tolerance: float) -> bool:
    if np.shape(actual) != np.shape(expected):
        return False
    tolerance = np.maximum(relative_tolerance * np.abs(expected), ABSOLUTE_TOLERANCE)
    return bool(np.all(np.abs(np.subtract(actual, expected)) <= tolerance))
