"""Refuses tables and labelled arrays, whose conversion to an array drops their labels (I16)."""

from __future__ import annotations

from typing import Any

_TABLE_CONVERSION = (
    "pass a dict of arrays such as {name: np.asarray(table[name])}, with the index as one of them, "
    "or to_numpy() if only the elements matter"
)


def _has_default_index(series: Any) -> bool:
    index = series.index
    bounds = getattr(index, "start", None), getattr(index, "step", None)
    return bounds == (0, 1) and index.name is None


def check_labels(data: Any, key: str | None = None) -> None:
    """Raise TypeError if `data` has labels besides `key`, the name under which it is stored.

    The attributes are those of pandas, xarray, Polars, Arrow, Dask and Astropy.
    """
    data_type = type(data)
    # The attributes of a pandas instance include its labels, so only its type is searched.
    if any(hasattr(data_type, name) for name in ("columns", "column_names", "colnames")):
        raise TypeError(f"its column names would be dropped; {_TABLE_CONVERSION}")
    if hasattr(data_type, "coords") or (
        hasattr(data_type, "dims") and isinstance(data.dims, tuple)
    ):
        raise TypeError(
            "its dimension names and coordinates would be dropped; pass a dict with the `values` "
            "of each variable and coordinate, or to_numpy() if only the elements matter"
        )
    if not hasattr(data_type, "to_frame"):
        return
    labels = {
        "index": hasattr(data_type, "iloc") and not _has_default_index(data),
        "name": not (data.name is None or (isinstance(data.name, str) and data.name in ("", key))),
        "attrs": hasattr(data_type, "attrs") and data.attrs,
    }
    if dropped_labels := [label for label, is_dropped in labels.items() if is_dropped]:
        raise TypeError(f"its {' and '.join(dropped_labels)} would be dropped; {_TABLE_CONVERSION}")
