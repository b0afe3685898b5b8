"""Converts between the caller's data and the payloads of the native client. Nothing is pickled."""

from __future__ import annotations

import functools
import json
import math
from collections.abc import Mapping
from typing import TYPE_CHECKING, Any, TypeAlias

import numpy as np
from numpy.typing import NDArray

from rostrum._arrays import (
    EXTENSION_TYPES,
    check_mapping,
    convert_to_array,
    find_extension_name,
    load_extension_dtype,
)
from rostrum.blocks import encode_geometry, list_blocks
from rostrum.errors import InvalidArgumentError

if TYPE_CHECKING:
    from rostrum import _native

# (name, dtype, array). That of a block, which is never an output, also has its geometry.
EncodedArray: TypeAlias = tuple[str, str, NDArray[Any]]
EncodedPayload: TypeAlias = bytes | bytearray | memoryview | EncodedArray | list[EncodedArray]

# NPY_NTYPES_LEGACY. The number of a user's dtype is higher, or -1 with the DType API of NumPy 2.
_BUILTIN_TYPE_COUNT = 24
# Parsing the text takes a large share of the time for which a small object is decoded.
_NUMERIC_DTYPES = {dtype.str: dtype for dtype in map(np.dtype, "?bhilBHILefdFD")}


def _describe_dtype(dtype: np.dtype[Any]) -> Any:
    if (extension_name := find_extension_name(dtype)) and dtype.isnative:
        return extension_name
    if dtype.subdtype is not None:
        return [_describe_dtype(dtype.base), dtype.shape]
    if dtype.fields is not None and dtype.names is not None and dtype.kind == "V":
        fields = [dtype.fields[name] for name in dtype.names]
        description = {
            "names": dtype.names,
            "formats": [_describe_dtype(field[0]) for field in fields],
            "offsets": [field[1] for field in fields],
            "itemsize": dtype.itemsize,
        }
        titles = [next(iter(field[2:]), None) for field in fields]
        if all(title is None for title in titles):
            return description
        if all(isinstance(title, str | None) for title in titles):
            return description | {"titles": titles}
    if dtype.hasobject or dtype.names is not None or not 0 <= dtype.num < _BUILTIN_TYPE_COUNT:
        raise InvalidArgumentError(
            f"dtype {dtype} has no portable representation; convert it with astype() or view()"
        )
    return dtype.str


def _build_dtype(description: Any) -> np.dtype[Any]:
    if isinstance(description, str) and description in EXTENSION_TYPES:
        return load_extension_dtype(description)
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
    # The field names of a structured dtype are mutable, and a user's dtype can equal any other.
    if dtype.names is None:
        is_cacheable = 0 <= dtype.num < _BUILTIN_TYPE_COUNT or dtype.isbuiltin == 2
        return _encode_simple_dtype(dtype) if is_cacheable else str(_describe_dtype(dtype))
    return find_extension_name(dtype) or json.dumps(_describe_dtype(dtype))


def _has_overlapping_elements(array: NDArray[Any]) -> bool:
    if array.flags.forc or array.nbytes == 0:
        return False
    extent = array.itemsize
    for stride, length in sorted(zip(map(abs, array.strides), array.shape, strict=True)):
        if length > 1 and stride < extent:
            return True
        extent += stride * (length - 1)
    return False


def _encode_array(name: str, data: Any, parameter: str, is_output: bool) -> EncodedArray:
    array = convert_to_array(data, parameter, is_output, name)
    if is_output and _has_overlapping_elements(array):
        raise InvalidArgumentError(
            f"{parameter} has the strides {array.strides}, so its elements share their memory"
        )
    try:
        return name, encode_dtype(array.dtype), array
    except InvalidArgumentError as error:
        raise InvalidArgumentError(f"{parameter}: {error}") from None


def _encode_entry(name: str, data: Any, parameter: str, is_output: bool) -> list[EncodedArray]:
    """Encode an array, a Block or a list of Blocks."""
    blocks = None if is_output else list_blocks(data)
    if blocks is None:
        return [_encode_array(name, data, parameter, is_output)]
    entries: list[Any] = []
    for block in blocks:
        encoded = _encode_array(name, block.data, parameter, is_output)
        entries.append((*encoded, encode_geometry(block, encoded[2].ndim, parameter)))
    return entries


def encode_payload(data: Any, parameter: str = "data") -> EncodedPayload:
    """Describe the memory of `data`, which is the argument `data` or `out`."""
    is_output = parameter == "out"
    if isinstance(data, np.ndarray):
        return _encode_array("", data, parameter, is_output)
    if isinstance(data, bytes | bytearray):
        return data
    if isinstance(data, memoryview) and data.ndim == 1 and data.format in ("B", "c"):
        if data.contiguous:
            return data
        if not is_output:
            return data.tobytes()
    if isinstance(data, Mapping):
        if type(data) is not dict:
            check_mapping(data, parameter)
        return [
            encoded
            for name, item in data.items()
            for encoded in _encode_entry(name, item, f"{parameter}[{name!r}]", is_output)
        ]
    entries = _encode_entry("", data, parameter, is_output)
    return entries[0] if len(entries) == 1 else entries


def view_output(output: EncodedPayload) -> Any:
    """Return the memory of `out` as the types that decode_payload returns."""
    if isinstance(output, tuple):
        return output[2]
    if isinstance(output, list):
        return {name: array for name, _, array in output}
    return memoryview(output)


@functools.lru_cache(maxsize=64)
def _parse_structured_dtype(dtype_text: str) -> np.dtype[Any]:
    return _build_dtype(json.loads(dtype_text))


def decode_dtype(name: str, dtype_text: str) -> np.dtype[Any]:
    if (dtype := _NUMERIC_DTYPES.get(dtype_text)) is not None:
        return dtype
    if "@" in dtype_text and not dtype_text.endswith("}"):
        raise InvalidArgumentError(
            f"array {name!r} has the dtype {dtype_text!r}, the long double of another kind of "
            "processor; put it as float64"
        )
    try:
        if dtype_text[0] != "{":
            return _build_dtype(dtype_text)
        # This changes no byte order, and copies the mutable field names at every level.
        return _parse_structured_dtype(dtype_text).newbyteorder("|")
    except (LookupError, SyntaxError, TypeError, ValueError) as error:
        raise InvalidArgumentError(
            f"the stored dtype {dtype_text!r} is invalid: {error}"
        ) from error


def _decode_array(array: _native.Array) -> NDArray[Any]:
    name, dtype_text, shape, is_column_major, buffer = array
    dtype = decode_dtype(name, dtype_text)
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
        arrays: dict[str, list[NDArray[Any]]] = {}  # Only blocks can share a name.
        for array in payload:
            arrays.setdefault(array[0], []).append(_decode_array(array))
        return {name: parts[0] if len(parts) == 1 else parts for name, parts in arrays.items()}
    return memoryview(payload)
