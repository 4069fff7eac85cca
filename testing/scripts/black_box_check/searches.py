"""The kinds of search, and the statements that run them and read their results."""

from dataclasses import dataclass, field

from tables import format_time

COEFFICIENT_COLUMNS = ["ar_params", "ma_params", "seasonal_ar_params", "seasonal_ma_params", "mean", "regressor_params"]
MODEL_COLUMNS = COEFFICIENT_COLUMNS + """ar_std_errors ma_std_errors seasonal_ar_std_errors seasonal_ma_std_errors
    mean_std_error regressor_std_errors residual_variance log_likelihood aic bic at_boundary""".split()
FIT_COLUMNS = ", ".join(["model", "status", "error", "rank", "row_count", "gap_count", *MODEL_COLUMNS])

PLAIN = {"orders": "(1..2,0,0..1); (1,1,1)"}
SEASONAL = {"orders": "(1,0,1)(1,0,0)[48]; (1,0,0)(0,1,1)[48]"}
REGRESSION = {"orders": "(1,0,0..1)", "regressors": ["temperature"], "regressor_table": "weather", "fourier": "48:2"}
AUTOMATIC = {"orders": "auto"}
# By table and kind, the arguments of a search. The kinds that start with "each" call arima_fit_each.
ARGUMENTS = {
    "probe": {"plain": {"orders": "(1,0,0..1)"}},
    "short": {
        "plain": PLAIN,
        "seasonal": SEASONAL,
        "regression": REGRESSION,
        "ml": PLAIN | {"method": "ml"},
        "auto": AUTOMATIC,
    },
    "gappy": {
        "plain": PLAIN,
        "seasonal": {"orders": "(1,0,1)(1,0,0)[48]"},
        "regression": REGRESSION | {"transform": "log"},
        "draw": PLAIN | {"on_gap": "draw"},
    },
    "long": {
        "plain": PLAIN,
        "seasonal": {"orders": "(1,0,1)(1,0,0)[48]"},
        "zero start": {"orders": "(1,0,1); (2,0,0)", "initial_values": "zero"},
        "fourier": {"orders": "(1,0,1)", "fourier": "48:1"},
    },
    "fleet": {
        "concatenate": PLAIN | {"series_mode": "concatenate"},
        "pool": {"orders": "(1,0,0..1)", "series_mode": "pool"},
        "one series": PLAIN | {"series_ids": ["M-03"]},
        "each": PLAIN,
        "each auto": AUTOMATIC | {"series_ids": ["M-00", "M-03", "M-07"]},
    },
    "gappy_fleet": {
        "concatenate": {"orders": "(1,0,0..1)", "series_mode": "concatenate"},
        "pool": {"orders": "(1,0,0..1)", "series_mode": "pool"},
        "each": {"orders": "(1,0,0..1)"},
        "each regression": REGRESSION,
    },
}


@dataclass(frozen=True)
class Search:
    kind: str
    options: dict = field(repr=False)
    # The last fitted time index of a search that has a backtest.
    time_to: int | None
    backtest_group: str | None

    @property
    def fits_each(self) -> bool:
        return self.kind.startswith("each")

    def get_arguments(self) -> dict:
        return self.options | ({"time_to": format_time(self.time_to)} if self.time_to else {})

    def format_call(self, function: str, table_name: str, **further_arguments: str) -> str:
        arguments = (
            f"{name} => {'ARRAY' if isinstance(value, list) else ''}{value!r}"
            for name, value in (self.get_arguments() | further_arguments).items()
        )
        return f"{function}('{table_name}', 'value', {', '.join(arguments)})"

    def format_command_options(self) -> list[str]:
        return [
            f"--{name.replace('_', '-')}={','.join(value) if isinstance(value, list) else value}"
            for name, value in self.get_arguments().items()
        ]

    def format_output_queries(self, source: str) -> dict[str, str]:
        """Takes a table of models as `source`, or the rows of a search in arima_fits."""
        if self.fits_each:
            model, suffix = f"model_table => '{source}'", "_each"
            queries = {"fits": f"SELECT series_id, {FIT_COLUMNS} FROM {source} ORDER BY series_id, order_number"}
        else:
            model = f"fit_id => (SELECT fit_id FROM {source} AND rank = 1)"
            suffix = "_each" if "series_mode" in self.options else ""
            queries = {"fits": f"SELECT {FIT_COLUMNS} FROM {source} ORDER BY fit_id"}
        # The forecast of a merged series reads the current rows, which only a search with a backtest leaves unchanged.
        if self.time_to or "series_mode" not in self.options:
            queries["forecast"] = f"SELECT * FROM arima_forecast{suffix}({model}, steps => 6) ORDER BY 1, 2"
        if self.time_to:
            group = f", group_by => '{self.backtest_group}'" if self.backtest_group else ""
            backtest = f"arima_backtest{suffix}({model}, steps => 6, origin_count => 4{group})"
            queries["backtest"] = f"SELECT * FROM {backtest} ORDER BY 1, mae, rmse"
        return queries
