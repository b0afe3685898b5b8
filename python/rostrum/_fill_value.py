"""Converts `fill_value` to one element, and refuses a value that NumPy would change silently."""

from __future__ import annotations

import contextlib
from typing import Any

import numpy as np
from numpy.typing import NDArray

from rostrum._arrays import convert_to_array, find_extension_name
from rostrum.errors import InvalidArgumentError


def _has_value(element: NDArray[Any], value: Any) -> bool:
    """Only floating-point elements may be rounded."""
    dtype = element.dtype
    if dtype.names is None:
        return dtype.kind not in "biuSU" or bool(np.all(element.astype(object) == value))
    if extension_name := find_extension_name(dtype):  # NumPy has stored the value as its bits.
        return bool(np.all(np.equal(value, 0))) and extension_name != "float8_e8m0fnu"
    values: Any = value if isinstance(value, tuple | np.void) else [value] * len(dtype.names)
    return all(map(_has_value, (element[name] for name in dtype.names), values))


def encode_fill_value(value: Any, dtype: np.dtype[Any]) -> bytes:
    extension_name = find_extension_name(dtype)
    with contextlib.suppress(ArithmeticError, TypeError, ValueError):
        if hasattr(value, "dtype"):
            element = convert_to_array(value, "fill_value")
            is_same_type = element.dtype == dtype or (
                extension_name and find_extension_name(element.dtype) == extension_name
            )
            if element.ndim == 0 and is_same_type:
                return element.tobytes()
        with np.errstate(over="raise"):
            element = np.array(value, dtype)
        if element.ndim == 0 and _has_value(element, value):
            return element.tobytes()
    if extension_name and dtype.names:
        raise InvalidArgumentError(
            f"fill_value is {value!r:.200}; without the package ml_dtypes, it must be 0 or a "
            f"tensor with no axis and the dtype {extension_name}"
        )
    raise InvalidArgumentError(f"fill_value is {value!r:.200}; it must be one value of {dtype}")
