"""Converts array-like objects to NumPy arrays that hold the value which the caller sees (I16)."""

from __future__ import annotations

import functools
import importlib
import sys
from typing import Any

import numpy as np
from numpy.typing import NDArray

from rostrum.errors import InvalidArgumentError

# The item sizes of floating-point types that NumPy lacks. PyTorch and ml_dtypes use these names.
EXTENSION_TYPES = {
    "bfloat16": 2,
    "float8_e4m3fn": 1,
    "float8_e4m3fnuz": 1,
    "float8_e5m2": 1,
    "float8_e5m2fnuz": 1,
}


def make_bits_dtype(name: str) -> np.dtype[Any]:
    """Return a structured dtype for the bits of an extension type. It permits no arithmetic."""
    return np.dtype([(name, f"<u{EXTENSION_TYPES[name]}")])


@functools.cache
def load_extension_dtype(name: str) -> np.dtype[Any]:
    try:
        dtype: np.dtype[Any] = np.dtype(getattr(importlib.import_module("ml_dtypes"), name))
    except (AttributeError, ImportError):
        return make_bits_dtype(name)
    return dtype


def find_extension_name(dtype: np.dtype[Any]) -> str | None:
    if dtype.names is None:
        return dtype.name if dtype.isbuiltin == 2 and dtype.name in EXTENSION_TYPES else None
    name = next(iter(dtype.names), "")
    return name if name in EXTENSION_TYPES and dtype == make_bits_dtype(name) else None


def _convert_tensor(tensor: Any, is_output: bool) -> NDArray[Any]:
    # DLPack exports the storage, which lacks lazy negation and the contents of a wrapper subclass.
    torch = sys.modules["torch"]
    if tensor.device.type != "cpu" or tensor.layout != torch.strided:
        raise TypeError(f"it has the device {tensor.device} and the layout {tensor.layout}")
    if tensor.numel() > 0 and tensor.data_ptr() == 0:
        raise TypeError(
            "it has no memory of its own; for a DTensor, use full_tensor() or to_local()"
        )
    tensor = tensor.detach()
    if tensor.is_conj() or tensor.is_neg():
        if is_output:
            raise TypeError("it is a conjugated or negated view")
        tensor = tensor.resolve_conj().resolve_neg()
    name = str(tensor.dtype).removeprefix("torch.")
    if name in EXTENSION_TYPES:
        bits = tensor.view(torch.int16 if EXTENSION_TYPES[name] == 2 else torch.uint8)
        return np.asarray(bits.numpy()).view(make_bits_dtype(name))
    return np.asarray(tensor.numpy())


def _view_memory(data: Any) -> Any:
    try:
        return memoryview(data)
    except TypeError:
        if not hasattr(data, "__dlpack__"):
            raise
    return np.from_dlpack(data)


def _convert_subclass(array: NDArray[Any]) -> NDArray[Any]:
    if isinstance(array, np.ma.MaskedArray):
        raise TypeError("it is a masked array; pass its data and mask as two named arrays")
    state = getattr(array, "__dict__", None)
    if state and type(array) not in (np.matrix, np.memmap, np.recarray):
        raise TypeError(
            f"its attributes {list(state)} would be dropped; pass np.asarray() of it if they may be"
        )
    return np.asarray(array)


def convert_to_array(data: Any, parameter: str, is_output: bool = False) -> NDArray[Any]:
    """Return the value of `data`. For an output, stores to the result change `data`."""
    if type(data) is np.ndarray:
        return data
    try:
        if isinstance(data, getattr(sys.modules.get("torch"), "Tensor", ())):
            return _convert_tensor(data, is_output)
        if isinstance(data, np.ndarray):
            return _convert_subclass(data)
        # __array__ returns the object's value, but possibly as a copy.
        if not is_output and (
            hasattr(data, "__array__") or isinstance(data, int | float | complex)
        ):
            return _convert_subclass(np.asanyarray(data))
        return np.asarray(_view_memory(data))
    except (BufferError, RuntimeError, TypeError, ValueError) as error:
        raise InvalidArgumentError(
            f"{parameter} has type {type(data).__name__}, which is not usable as bytes or as a "
            f"dense CPU array: {error}"
        ) from error
