"""The kinds of write, and their effects on a table's state."""

from dataclasses import dataclass, field

import numpy as np

from tables import Region

# The kinds that fail if one of their keys exists.
INSERT_KINDS = {"insert", "copy", "load"}
# The kinds that choose their rows in a snapshot. Only the chosen rows must be unchanged at the commit (docs/sql.md).
SNAPSHOT_KINDS = {"insert missing", "update", "delete", "delete by value", "rollback"}
DELETE_THRESHOLD = 21


@dataclass(frozen=True)
class Write:
    kind: str
    region: Region
    values: np.ndarray = field(repr=False)
    increment: float

    def has_duplicate_key(self, state: np.ndarray) -> bool:
        return self.kind in INSERT_KINDS and not np.isnan(self.region.select_values(state)).all()

    def meets_concurrent_insert(self, state: np.ndarray, snapshot: np.ndarray) -> bool:
        """A transaction that deletes and inserts its region fails on a key that was added after `snapshot`."""
        is_new = np.isnan(snapshot) & ~np.isnan(self.region.select_values(state)).ravel()
        return self.kind == "rollback" and is_new.any()

    def apply_to(self, state: np.ndarray, snapshot: np.ndarray | None) -> tuple[np.ndarray, int] | None:
        """Returns the next state and the row count that the server must report, or None if the write cannot commit.

        `snapshot` has the values that the write read in its region, unless those are the ones of `state`.
        """
        if self.has_duplicate_key(state):
            return None
        next_state = state.copy()
        current_values = self.region.select_values(next_state)
        values = current_values if snapshot is None else snapshot.reshape(current_values.shape)
        is_present = ~np.isnan(values)
        is_changed = np.ones(values.shape, bool)
        match self.kind:
            case "insert" | "copy" | "load" | "upsert" | "load --replace" | "replace" | "load --replace-range":
                new_values = self.values
            case "insert missing":
                is_changed, new_values = ~is_present, self.values
            case "accumulate" | "accumulate in transaction":
                new_values = np.nan_to_num(values) + self.values
            case "update":
                is_changed, new_values = is_present, values + self.increment
            case "delete":
                is_changed, new_values = is_present, np.nan
            case "delete by value":
                is_changed, new_values = values > DELETE_THRESHOLD, np.nan
            case _:
                raise ValueError(f"a write of kind {self.kind} cannot take effect")
        if not np.array_equal(values[is_changed], current_values[is_changed], equal_nan=True):
            return None
        np.copyto(current_values, new_values, where=is_changed)
        return next_state, int(is_changed.sum())
