"""Encodes attributes as JSON, and refuses by name what would not come back with its value."""

from __future__ import annotations

import itertools
import json
import math
from collections.abc import Mapping
from typing import Any

from rostrum._arrays import check_mapping, convert_to_array
from rostrum.errors import InvalidArgumentError

_MAX_BYTES = 65536  # kMaxAttributeBytes
_ENCODER = json.JSONEncoder(ensure_ascii=False, separators=(",", ":"))
# The tolist() method of a longdouble returns a longdouble, and that of a datetime64 an int.
_JSON_TYPE_CODES = "?bhilqBHILQefdU"
# Such an item needs no path, whose formatting would take longer than its encoding.
_SCALAR_TYPES = frozenset([type(None), bool, int, float, str])


def _convert_to_json_value(value: object, path: str, element_count: list[int]) -> object:
    """`element_count[0]` counts the elements of all arrays so far."""
    if value is None or isinstance(value, str | int | float):
        return value
    if isinstance(value, Mapping):
        if type(value) is not dict:
            check_mapping(value, path)
        for key in value:
            if not isinstance(key, str):
                raise InvalidArgumentError(
                    f"{path} has the key {key!r:.200}; it must be a dict with string keys"
                )
        return {
            key: item
            if type(item) in _SCALAR_TYPES
            else _convert_to_json_value(item, f"{path}[{key!r}]", element_count)
            for key, item in value.items()
        }
    if isinstance(value, list | tuple):
        return [
            item
            if type(item) in _SCALAR_TYPES
            else _convert_to_json_value(item, f"{path}[{index}]", element_count)
            for index, item in enumerate(value)
        ]
    if hasattr(value, "__array__"):
        array = convert_to_array(value, path)
        if array.dtype.char in _JSON_TYPE_CODES:
            # An axis of length 0 still gives an empty list for each index of the earlier axes.
            element_count[0] += math.prod(itertools.takewhile(bool, array.shape))
            if element_count[0] > _MAX_BYTES:
                raise InvalidArgumentError(
                    f"{path} has the shape {array.shape}, with which the JSON would exceed the "
                    f"limit of {_MAX_BYTES} bytes; put arrays as data"
                )
            return array.tolist()
    raise InvalidArgumentError(
        f"{path} is {value!r:.200}; JSON cannot represent this {type(value).__name__}"
    )


def encode_attributes(attrs: Mapping[str, Any] | None, parameter: str = "attrs") -> str:
    if attrs is None:
        return ""
    if not isinstance(attrs, Mapping):
        raise InvalidArgumentError(
            f"{parameter} is {attrs!r:.200}; it must be a dict with string keys"
        )
    try:
        return _ENCODER.encode(_convert_to_json_value(attrs, parameter, [0]))
    except RecursionError:
        raise InvalidArgumentError(
            f"{parameter} contains itself, or is nested too deeply"
        ) from None
