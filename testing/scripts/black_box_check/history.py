"""The record of a run: what the clients sent, when, and what they received."""

import math
from dataclasses import dataclass, field
from typing import Any, Literal

import numpy as np

from queries import Query
from searches import Search
from writes import Write


class ClientError(Exception):
    """Has an SQLSTATE as its `code`, or else "connection" or "command"."""

    def __init__(self, code: str, message: str, request: str) -> None:
        super().__init__(code, message, request)
        self.code, self.message, self.request = code, message, request


@dataclass(eq=False)
class Operation:
    """Takes effect between `start` and `end`. With an unknown outcome, it may do so at any later time, or never."""

    table_name: str
    request: Write | Query | Search
    start: float
    end: float = math.inf
    outcome: Literal["succeeded", "refused", "duplicate key", "unknown"] = "unknown"
    result: Any = None

    def __str__(self) -> str:
        return f"{self.table_name} {self.request} from {self.start:.3f} to {self.end:.3f}, {self.outcome}"


@dataclass
class SearchResult:
    # More than one if the cluster version was raised during the submission.
    cluster_versions: set[int]
    # The relation that has the models.
    source: str
    submitted_ids: set[int] = field(default_factory=set)
    polled_fits: list[dict] = field(default_factory=list)
    passes: list[dict] = field(default_factory=list)
    outputs: dict[str, list[dict]] = field(default_factory=dict)
    final_fits: list[dict] | None = None
    # By cluster version: the outputs of a cluster without faults, and the fits of `fit --sequential`.
    reference_outputs: dict[int, dict[str, list[dict]]] = field(default_factory=dict)
    sequential_fits: dict[int, list[dict]] = field(default_factory=dict)


@dataclass
class History:
    initial_states: dict[str, np.ndarray]
    operations: list[Operation] = field(default_factory=list)
    errors: list[ClientError] = field(default_factory=list)
    # Violations that need no model of the data, such as a timeout or a process that exited.
    violations: list[str] = field(default_factory=list)
    faults: list[str] = field(default_factory=list)
