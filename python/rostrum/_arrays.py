"""Converts array-like objects to NumPy arrays that hold the value which the caller sees (I16)."""

from __future__ import annotations

import functools
import importlib
import re
import sys
import types
from collections.abc import Iterable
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


def _check_attributes(array: Any, conversion: str) -> None:
    """Refuse an instance of an array subclass that has state besides its elements."""
    slots = [
        name
        for base in type(array).__mro__
        if "__slots__" in vars(base)
        for name, member in vars(base).items()
        if isinstance(member, types.MemberDescriptorType) and hasattr(array, name)
    ]
    # PyTorch marks the parameters and buffers of a subclass with these.
    names = sorted({*getattr(array, "__dict__", ()), *slots} - {"_is_param", "_is_buffer"})
    if names:
        raise TypeError(
            f"its attributes {names} would be dropped; pass {conversion} of it if they may be"
        )


def has_address(tensor: Any) -> bool:
    """False for a wrapper subclass, for freed storage, and on a lazy device such as XLA."""
    try:
        return tensor.data_ptr() not in (0, tensor.storage_offset() * tensor.element_size())
    except RuntimeError:
        return False


def _check_storage_size(tensor: Any) -> None:
    last_index = tensor.storage_offset() + sum(
        (length - 1) * stride for length, stride in zip(tensor.shape, tensor.stride(), strict=True)
    )
    byte_count = getattr(tensor, "untyped_storage", tensor.storage)().nbytes()
    if byte_count < (last_index + 1) * tensor.element_size():
        raise TypeError(f"its storage was resized to {byte_count} bytes, and lacks its elements")


def _borrow_tensor_memory(tensor: Any) -> NDArray[Any]:
    """Unlike Tensor.numpy, it leaves the storage resizable, so the result is for one call only."""
    dtype = sys.modules["torch"].empty(0, dtype=tensor.dtype, device="cpu").numpy().dtype
    if tensor.numel() == 0:
        return np.empty(tuple(tensor.shape), dtype)
    interface = {
        "version": 3,
        "typestr": dtype.str,
        "shape": tuple(tensor.shape),
        "strides": tuple(stride * dtype.itemsize for stride in tensor.stride()),
        "data": (tensor.data_ptr(), True),
    }
    return np.asarray(types.SimpleNamespace(__array_interface__=interface, owner=tensor))


def _convert_tensor(tensor: Any, is_output: bool) -> NDArray[Any]:
    # DLPack exports the storage, which lacks lazy negation and the contents of a wrapper subclass.
    torch = sys.modules["torch"]
    if tensor.device.type != "cpu" or tensor.layout != torch.strided:
        raise TypeError(f"it has the device {tensor.device} and the layout {tensor.layout}")
    if tensor.numel() > 0:
        if not has_address(tensor):
            raise TypeError(
                "it has no memory of its own; for a DTensor, use full_tensor() or to_local()"
            )
        _check_storage_size(tensor)
    if not is_output and type(tensor) not in (torch.Tensor, torch.nn.Parameter):
        _check_attributes(tensor, "as_subclass(torch.Tensor)")
    tensor = tensor.detach()
    if tensor.is_conj() or tensor.is_neg():
        if is_output:
            raise TypeError("it is a conjugated or negated view")
        tensor = tensor.resolve_conj().resolve_neg()
    name = str(tensor.dtype).removeprefix("torch.")
    export = torch.Tensor.numpy if is_output else _borrow_tensor_memory
    if name in EXTENSION_TYPES:
        bits = tensor.view(torch.int16 if EXTENSION_TYPES[name] == 2 else torch.uint8)
        return np.asarray(export(bits)).view(make_bits_dtype(name))
    return np.asarray(export(tensor))


def _view_memory(data: Any) -> Any:
    try:
        return memoryview(data)
    except TypeError:
        if not hasattr(data, "__dlpack__"):
            raise
    return np.from_dlpack(data)


def _convert_subclass(array: NDArray[Any]) -> NDArray[Any]:
    # NumPy imports np.ma lazily, which can raise RecursionError if another thread does so too.
    if isinstance(array, getattr(sys.modules.get("numpy.ma"), "MaskedArray", ())):
        raise TypeError("it is a masked array; pass its data and mask as two named arrays")
    if type(array) not in (np.ndarray, np.matrix, np.memmap, np.recarray):
        _check_attributes(array, "np.asarray()")
    return np.asarray(array)


def _list_element_types(data: Any) -> list[Any]:
    """Return the types that a table or an array declares, as in pandas, Polars and Arrow."""
    column_types = getattr(data, "dtypes", getattr(getattr(data, "schema", None), "types", None))
    if isinstance(column_types, Iterable):
        return list(column_types)
    return [getattr(data, "dtype", getattr(data, "type", None))]


def _convert_array_like(data: Any) -> NDArray[Any]:
    """Apply `__array__`, which can drop a unit, or round integers to a common type."""
    array = _convert_subclass(np.asanyarray(data))
    if isinstance(data, np.void):  # The attributes of a record are its fields.
        return array
    element_types = [
        getattr(getattr(element_type, "categories", None), "dtype", element_type)
        for element_type in _list_element_types(data)
    ]
    # The attributes of a pandas object include its labels. A datetime's unit is in its dtype.
    has_labels = hasattr(type(data), "iloc")
    for owner in element_types if has_labels else [data]:
        unit = getattr(owner, "units", getattr(owner, "unit", None))
        if unit is not None and not callable(unit) and array.dtype.kind not in "mM":
            raise TypeError(f"its unit {unit} would be dropped; pass its magnitude")
    if array.dtype.kind in "fc":
        for name in map(str, element_types):
            if re.search(r"\b(u?int(\d|\b)|categor|decimal|date|duration)", name, re.IGNORECASE):
                raise TypeError(
                    f"its {name} elements would become {array.dtype}; convert them with astype(), "
                    "or pass a dict of columns without missing values"
                )
    return array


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
            return _convert_array_like(data)
        return np.asarray(_view_memory(data))
    except (BufferError, RuntimeError, TypeError, ValueError) as error:
        raise InvalidArgumentError(
            f"{parameter} has type {type(data).__name__}, which is not usable as bytes or as a "
            f"dense CPU array: {error}"
        ) from error
