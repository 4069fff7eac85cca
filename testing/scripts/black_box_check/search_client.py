"""Sends and records the searches on one table."""

import time
from collections.abc import Callable
from dataclasses import dataclass

from history import History, Operation, SearchResult
from searches import FIT_COLUMNS, Search
from session import Session
from table_client import create_name


@dataclass
class SearchClient:
    table_name: str
    session: Session
    history: History
    get_cluster_versions: Callable[[], set[int]]
    # The forecast of the model that has the name of the table.
    named_forecast: list[dict] | None = None
    is_searching: bool = False

    def run_search(self, search: Search, write_rows: Callable[[], None]) -> None:
        """Calls `write_rows` while a search without a backtest is running."""
        result = SearchResult(self.get_cluster_versions(), "")
        start = time.monotonic()
        self.is_searching = True
        if search.fits_each:
            result.source = self.session.retry(lambda: self._fit_each(search))
        else:
            call = search.format_call("arima_submit", self.table_name, request_id=create_name("request"))
            search_id = self._fetch_records(f"SELECT search_id FROM {call}")[0]["search_id"]
            result.source = f"arima_fits WHERE search_id = {search_id}"
        end = time.monotonic()
        result.cluster_versions = result.cluster_versions | self.get_cluster_versions()
        if not search.fits_each:
            result.polled_fits = self._fetch_records(f"SELECT {FIT_COLUMNS} FROM {result.source} ORDER BY fit_id")
        if not search.time_to:
            write_rows()
        if not search.fits_each:
            repeated_id = self._fetch_records(f"SELECT search_id FROM {call}")[0]["search_id"]
            result.submitted_ids = {search_id, repeated_id}
            self._fetch_records(f"SELECT status FROM arima_wait({search_id})")
            result.passes = self._fetch_records(
                "SELECT chunks_merged, chunk_count, rows_merged, row_count, gap_count FROM arima_iterations i"
                f" JOIN arima_fits f USING (fit_id) WHERE i.search_id = {search_id} AND f.search_id = {search_id}"
            )
        self.is_searching = False
        for name, sql in search.format_output_queries(result.source).items():
            result.outputs[name] = self._fetch_records(sql)
        self.history.operations.append(Operation(self.table_name, search, start, end, "succeeded", result))
        if not search.fits_each and "series_mode" not in search.options:
            self._name_model(result)

    def check_named_model(self) -> None:
        if self.named_forecast:
            call = f"arima_forecast(model_name => '{self.table_name}', steps => 6, from_newest_rows => false)"
            if self._fetch_records(f"SELECT * FROM {call} ORDER BY 1") != self.named_forecast:
                self.history.violations.append(f"named models: {self.table_name} is not the last model of that name")

    def _name_model(self, result: SearchResult) -> None:
        self.check_named_model()
        best_fit = f"(SELECT fit_id FROM {result.source} AND rank = 1)"
        self._fetch_records(f"SELECT * FROM arima_name_model('{self.table_name}', {best_fit})")
        self.named_forecast = result.outputs["forecast"]
        self.check_named_model()

    def _fit_each(self, search: Search) -> str:
        name = create_name("models")
        call = search.format_call("arima_fit_each", self.table_name, output_table=name)
        self.session.execute(f"SELECT * FROM {call}")
        return name

    def _fetch_records(self, sql: str) -> list[dict]:
        return self.session.retry(lambda: self.session.fetch_records(sql))
