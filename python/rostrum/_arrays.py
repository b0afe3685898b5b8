"""Converts array-like objects to NumPy arrays that hold the value which the caller sees (I16)."""

from __future__ import annotations

import functools
import importlib
import re
import sys
import types
from collections.abc import Iterable, Mapping
from typing import Any

import numpy as np
from numpy.typing import NDArray

from rostrum import _native
from rostrum._labels import check_labels
from rostrum.errors import InvalidArgumentError

# The item sizes of floating-point types that NumPy lacks. PyTorch and ml_dtypes use these names.
EXTENSION_TYPES = {
    "bfloat16": 2,
    "float8_e3m4": 1,
    "float8_e4m3": 1,
    "float8_e4m3b11fnuz": 1,
    "float8_e4m3fn": 1,
    "float8_e4m3fnuz": 1,
    "float8_e5m2": 1,
    "float8_e5m2fnuz": 1,
    "float8_e5m3fnu": 1,
    "float8_e8m0fnu": 1,
}
# By DLDataTypeCode.
_DLPACK_EXTENSION_TYPES = {
    4: "bfloat16",
    7: "float8_e3m4",
    8: "float8_e4m3",
    9: "float8_e4m3b11fnuz",
    10: "float8_e4m3fn",
    11: "float8_e4m3fnuz",
    12: "float8_e5m2",
    13: "float8_e5m2fnuz",
    14: "float8_e8m0fnu",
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


def _borrow_memory(
    owner: Any, address: int, dtype: np.dtype[Any], shape: Iterable[int], strides: Iterable[int]
) -> NDArray[Any]:
    """Return a read-only view. `strides` count elements."""
    if 0 in shape:
        return np.empty(tuple(shape), dtype)
    interface = {
        "version": 3,
        "typestr": dtype.str,
        "shape": tuple(shape),
        "strides": tuple(stride * dtype.itemsize for stride in strides),
        "data": (address, True),
    }
    return np.asarray(types.SimpleNamespace(__array_interface__=interface, owner=owner))


def _borrow_tensor_memory(tensor: Any) -> NDArray[Any]:
    """Unlike Tensor.numpy, it leaves the storage resizable, so the result is for one call only."""
    dtype = sys.modules["torch"].empty(0, dtype=tensor.dtype, device="cpu").numpy().dtype
    return _borrow_memory(tensor, tensor.data_ptr(), dtype, tensor.shape, tensor.stride())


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
    if is_output and (tensor if tensor._base is None else tensor._base).grad_fn is not None:
        raise TypeError("autograd has recorded how it was computed; pass its detach()")
    tensor = tensor.detach()
    if tensor.is_conj() or tensor.is_neg():
        if is_output:
            raise TypeError("it is a conjugated or negated view")
        tensor = tensor.resolve_conj().resolve_neg()
    name = str(tensor.dtype).removeprefix("torch.")
    export = torch.Tensor.numpy if is_output else _borrow_tensor_memory
    if name in EXTENSION_TYPES:
        with torch.inference_mode(False):  # Or the view would lack the tensor's version counter.
            bits = tensor.view(torch.int16 if EXTENSION_TYPES[name] == 2 else torch.uint8)
        return np.asarray(export(bits)).view(make_bits_dtype(name))
    return np.asarray(export(tensor))


def _import_dlpack(data: Any) -> NDArray[Any]:
    try:
        return np.from_dlpack(data)
    except (BufferError, RuntimeError) as error:
        try:
            code, bit_count, lane_count, shape, strides, address, owner = _native.import_dlpack(
                data
            )
        except TypeError:
            raise error from None
        name = _DLPACK_EXTENSION_TYPES.get(code)
        if name is None or (bit_count, lane_count) != (8 * EXTENSION_TYPES[name], 1):
            raise
    dtype = make_bits_dtype(name)
    return _borrow_memory(owner, address, dtype[0], shape, strides).view(dtype)


def _view_memory(data: Any) -> Any:
    try:
        return memoryview(data)
    except TypeError:
        if not hasattr(data, "__dlpack__"):
            raise
    return _import_dlpack(data)


def _convert_subclass(array: NDArray[Any]) -> NDArray[Any]:
    # NumPy imports np.ma lazily, which can raise RecursionError if another thread does so too.
    if isinstance(array, getattr(sys.modules.get("numpy.ma"), "MaskedArray", ())):
        raise TypeError("it is a masked array; pass its data and mask as two named arrays")
    if type(array) not in (np.ndarray, np.matrix, np.memmap, np.recarray):
        _check_attributes(array, "np.asarray()")
    return np.asarray(array)


def _convert_array_like(data: Any, key: str | None) -> NDArray[Any]:
    """Apply `__array__`, which can drop labels or a unit, or round integers to a common type."""
    if isinstance(data, np.generic):  # The attributes of a record are its fields.
        return np.asarray(data)
    check_labels(data, key)
    array = _convert_subclass(np.asanyarray(data))
    element_type = getattr(data, "dtype", getattr(data, "type", None))
    element_type = getattr(getattr(element_type, "categories", None), "dtype", element_type)
    if time_zone := getattr(element_type, "tz", getattr(element_type, "time_zone", None)):
        raise TypeError(f"its time zone {time_zone} would be dropped; pass its times in UTC")
    # The attributes of a pandas object include its labels. A datetime's unit is in its dtype.
    owner = element_type if hasattr(type(data), "iloc") else data
    unit = getattr(owner, "units", getattr(owner, "unit", None))
    if unit is not None and not callable(unit) and array.dtype.kind not in "mM":
        raise TypeError(f"its unit {unit} would be dropped; pass its magnitude")
    if getattr(element_type, "fields", None) and array.dtype.names is None:
        raise TypeError("its field names would be dropped; pass a dict with an array for each")
    integer_pattern = r"\b(u?int(\d|\b)|categor|decimal|date|duration)"
    if array.dtype.kind in "fc" and re.search(integer_pattern, str(element_type), re.IGNORECASE):
        raise TypeError(
            f"its {element_type} elements would become {array.dtype}; convert them with astype(), "
            "or fill in the missing values"
        )
    return array


def convert_to_array(
    data: Any, parameter: str, is_output: bool = False, key: str | None = None
) -> NDArray[Any]:
    """Return the value of `data`, which has `key` in a dict. Stores to an output change `data`."""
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
            return _convert_array_like(data, key)
        return np.asarray(_view_memory(data))
    except (BufferError, RuntimeError, TypeError, ValueError) as error:
        raise InvalidArgumentError(
            f"{parameter} has type {type(data).__name__}, which is not usable as bytes or as a "
            f"dense CPU array: {error}"
        ) from error


def check_mapping(data: Mapping[Any, Any], parameter: str) -> None:
    """Refuse a mapping that has labels besides its keys, such as an xarray.Dataset."""
    try:
        check_labels(data)
    except TypeError as error:
        raise InvalidArgumentError(
            f"{parameter} has type {type(data).__name__}, and {error}"
        ) from error
