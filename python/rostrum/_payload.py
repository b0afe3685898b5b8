"""Converts between the caller's data and the payloads of the native client. Nothing is pickled."""

from __future__ import annotations

import functools
import json
import math
from collections.abc import Mapping
from typing import TYPE_CHECKING, Any, TypeAlias

import numpy as np
from numpy.typing import NDArray

from rostrum.errors import InvalidArgumentError

if TYPE_CHECKING:
    from rostrum import _native

# (name, dtype, array)
EncodedArray: TypeAlias = tuple[str, str, NDArray[Any]]
EncodedPayload: TypeAlias = bytes | bytearray | memoryview | EncodedArray | list[EncodedArray]


def _describe_dtype(dtype: np.dtype[Any]) -> Any:
    if dtype.subdtype is not None:
        return [_describe_dtype(dtype.base), dtype.shape]
    if dtype.fields is not None and dtype.names is not None:
        fields = [dtype.fields[name] for name in dtype.names]
        description = {
            "names": dtype.names,
            "formats": [_describe_dtype(field[0]) for field in fields],
            "offsets": [field[1] for field in fields],
            "itemsize": dtype.itemsize,
        }
        titles = [next(iter(field[2:]), None) for field in fields]
        return description | {"titles": titles} if any(titles) else description
    if dtype.hasobject or dtype.isbuiltin == 2:  # 2 marks an extension type, such as bfloat16.
        raise InvalidArgumentError(
            f"dtype {dtype} has no portable representation; convert it with astype() or view()"
        )
    return dtype.str


def _build_dtype(description: Any) -> np.dtype[Any]:
    if isinstance(description, list):
        description = (_build_dtype(description[0]), tuple(description[1]))
    elif isinstance(description, dict):
        description["formats"] = [_build_dtype(field) for field in description["formats"]]
    dtype: np.dtype[Any] = np.dtype(description)
    return dtype


@functools.lru_cache(maxsize=256)
def _encode_simple_dtype(dtype: np.dtype[Any]) -> str:
    return str(_describe_dtype(dtype))


def encode_dtype(dtype: np.dtype[Any]) -> str:
    # Structured dtypes are not cached, because their field names are mutable.
    return (
        _encode_simple_dtype(dtype) if dtype.names is None else json.dumps(_describe_dtype(dtype))
    )


def _convert_to_array(data: Any, parameter: str) -> NDArray[Any]:
    if type(data) is np.ndarray:
        return data
    if isinstance(data, np.ma.MaskedArray):
        raise InvalidArgumentError(
            f"{parameter} is a masked array; pass its data and mask as two named arrays"
        )
    if isinstance(data, np.ndarray | np.generic):
        return np.asarray(data)
    try:
        return np.from_dlpack(data) if hasattr(data, "__dlpack__") else np.asarray(memoryview(data))
    except (BufferError, RuntimeError, TypeError, ValueError) as error:
        raise InvalidArgumentError(
            f"{parameter} has type {type(data).__name__}, which is not usable as bytes or as a CPU "
            f"array with a NumPy dtype: {error}"
        ) from error


def _encode_array(name: str, data: Any, parameter: str) -> EncodedArray:
    array = _convert_to_array(data, parameter)
    return name, encode_dtype(array.dtype), array


def encode_payload(data: Any, parameter: str = "data") -> EncodedPayload:
    """Describe the memory of `data`, which is the argument `data` or `out`."""
    if isinstance(data, np.ndarray):
        return _encode_array("", data, parameter)
    if isinstance(data, bytes | bytearray):
        return data
    if isinstance(data, memoryview) and data.ndim == 1 and data.format in ("B", "c"):
        if data.contiguous:
            return data
        if parameter == "data":
            return data.tobytes()
    if isinstance(data, Mapping):
        return [_encode_array(name, item, f"{parameter}[{name!r}]") for name, item in data.items()]
    return _encode_array("", data, parameter)


def view_output(output: EncodedPayload | None) -> Any:
    """Return the memory of `out` as the types that decode_payload returns."""
    if isinstance(output, tuple):
        return output[2]
    if isinstance(output, list):
        return {name: array for name, _, array in output}
    return None if output is None else memoryview(output)


def _decode_array(array: _native.Array) -> NDArray[Any]:
    _, dtype_text, shape, is_column_major, buffer = array
    try:
        dtype = _build_dtype(json.loads(dtype_text) if dtype_text[0] == "{" else dtype_text)
    except (LookupError, SyntaxError, TypeError, ValueError) as error:
        raise InvalidArgumentError(
            f"the stored dtype {dtype_text!r} is invalid: {error}"
        ) from error
    # A C++ or C producer states the dtype and the item size separately.
    memory = memoryview(buffer)
    if dtype.hasobject or dtype.itemsize * math.prod(shape) != len(memory):
        raise InvalidArgumentError(
            f"the stored dtype {dtype_text!r} and shape {shape} do not describe {len(memory)} bytes"
        )
    return np.ndarray(shape, dtype, memory, order="F" if is_column_major else "C")


def decode_payload(payload: _native.Payload) -> Any:
    if isinstance(payload, tuple):
        return _decode_array(payload)
    if isinstance(payload, list):
        return {array[0]: _decode_array(array) for array in payload}
    return memoryview(payload)


def _convert_to_json_value(value: object) -> object:
    # The tolist() method of a longdouble returns a longdouble, and that of a datetime64 an int.
    if isinstance(value, np.generic | np.ndarray) and value.dtype.char in "?bhilqBHILQefdU":
        return value.tolist()
    raise TypeError(f"type {type(value).__name__} is not JSON serializable")


_ATTRIBUTE_ENCODER = json.JSONEncoder(
    ensure_ascii=False, allow_nan=False, separators=(",", ":"), default=_convert_to_json_value
)


def encode_attributes(attrs: Mapping[str, Any] | None, parameter: str = "attrs") -> str:
    if attrs is None:
        return ""
    if not isinstance(attrs, Mapping) or not all(isinstance(key, str) for key in attrs):
        raise InvalidArgumentError(
            f"{parameter} is {attrs!r:.200}; it must be a dict with string keys"
        )
    try:
        return _ATTRIBUTE_ENCODER.encode(dict(attrs))
    except (TypeError, ValueError) as error:
        raise InvalidArgumentError(f"{parameter} is {attrs!r:.200}: {error}") from error
