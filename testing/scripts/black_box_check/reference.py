"""Repeats the recorded searches without faults, on the rows that the model of each table says they had."""

import json
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from cluster import Cluster
from history import Operation
from session import Session
from tables import Table
from workload import load_table, load_weather

# The series of an arima_fit_each that is also fitted sequentially.
SEQUENTIAL_SERIES = "M-03"


def repeat_searches(
    cluster: Cluster, version: int, tables: dict[str, Table], states: dict[Operation, np.ndarray], sequential_count: int
) -> None:
    """Also runs `fit --sequential` for the last `sequential_count` searches of each kind and table."""

    def repeat_table(table: Table) -> None:
        session = Session(cluster, table.name, [])
        session.choose_coordinator()
        operations = [
            operation
            for operation in states
            if operation.table_name == table.name and version in operation.result.cluster_versions
        ]
        for index, operation in enumerate(operations):
            session.execute(f"DROP TABLE IF EXISTS {table.name}, {table.name}_models")
            load_table(session, table, states[operation], np.random.default_rng(index))
            operation.result.reference_outputs[version] = repeat_search(session, operation)
            if sum(later.request.kind == operation.request.kind for later in operations[index:]) <= sequential_count:
                operation.result.sequential_fits[version] = fit_sequentially(session, operation)

    cluster.recover_nodes()
    session = Session(cluster, "weather", [])
    session.choose_coordinator()
    load_weather(session)
    with ThreadPoolExecutor(len(tables)) as executor:
        list(executor.map(repeat_table, tables.values()))


def repeat_search(session: Session, operation: Operation) -> dict[str, list[dict]]:
    search, table_name = operation.request, operation.table_name
    if search.fits_each:
        source = f"{table_name}_models"
        session.execute(f"SELECT * FROM {search.format_call('arima_fit_each', table_name, output_table=source)}")
    else:
        search_id = session.fetch_rows(f"SELECT search_id FROM {search.format_call('arima_fit', table_name)}")[0][0]
        source = f"arima_fits WHERE search_id = {search_id}"
    return {name: session.fetch_records(sql) for name, sql in search.format_output_queries(source).items()}


def fit_sequentially(session: Session, operation: Operation) -> list[dict]:
    options = operation.request.format_command_options()
    if operation.request.fits_each:
        options = [option for option in options if not option.startswith("--series-ids")]
        options.append(f"--series-ids={SEQUENTIAL_SERIES}")
    options += [f"--table={operation.table_name}", "--value-column=value", "--sequential", "--json"]
    return json.loads(session.run_command("fit", *options))
