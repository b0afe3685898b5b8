"""Stores nested training state as named arrays and a JSON description. Nothing is pickled."""

from __future__ import annotations

import collections
import json
from collections.abc import Callable, Mapping
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray

from rostrum._arrays import convert_to_array, find_extension_name, has_address
from rostrum.client import Client
from rostrum.errors import InvalidArgumentError
from rostrum.objects import DEFAULT_TIMEOUT, VersionInfo

# The names of the other arrays begin with their path, which starts with "state".
_DESCRIPTION_NAME = "rostrum.state.1"
# Subclasses precede their bases.
_MAPPING_TYPES: dict[str, Any] = {
    "OrderedDict": collections.OrderedDict,
    "Counter": collections.Counter,
    "dict": dict,
}
_SEQUENCE_TYPES: dict[str, Any] = {
    "Size": torch.Size,
    "tuple": tuple,
    "list": list,
    "set": set,
    "frozenset": frozenset,
}


def convert_to_tensor(array: NDArray[Any]) -> Any:
    """Like torch.from_numpy, but also for bfloat16 and the other types that NumPy lacks."""
    name = find_extension_name(array.dtype)
    if name is None:
        return torch.from_numpy(array)
    if not hasattr(torch, name):
        raise InvalidArgumentError(f"PyTorch {torch.__version__} has no dtype {name}")
    return torch.from_numpy(array.view("i2" if array.itemsize == 2 else "u1")).view(
        getattr(torch, name)
    )


_ARRAY_DECODERS: dict[str, Callable[[NDArray[Any]], Any]] = {
    "tensor": convert_to_tensor,
    "array": np.asarray,
    "scalar": lambda array: array[()],
    "complex": complex,
    "bytes": np.ndarray.tobytes,
}


def _check_distinct_keys(descriptions: list[Any], path: str) -> None:
    if len(set(map(repr, descriptions))) < len(descriptions):
        raise InvalidArgumentError(
            f"{path} has keys that would be read as one, such as tensors that share their memory"
        )


class _StateEncoder:
    """Describes a JSON scalar as itself, and any other value as [type, contents]."""

    def __init__(self) -> None:
        self.arrays: dict[str, NDArray[Any]] = {}
        self._names_by_identity: dict[tuple[Any, ...], str] = {}

    def describe_value(self, value: Any, path: str) -> Any:
        if value is None or type(value) in (bool, int, float, str):
            return value
        if isinstance(value, torch.Tensor):
            return self._describe_tensor(value, path)
        if isinstance(value, torch.dtype | torch.device):
            return [type(value).__name__, str(value).removeprefix("torch.")]
        if type(value) in _MAPPING_TYPES.values() or type(value) is collections.defaultdict:
            return self._describe_mapping(value, path)
        if type(value) in _SEQUENCE_TYPES.values():
            items = [
                self.describe_value(item, f"{path}[{index}]") for index, item in enumerate(value)
            ]
            if isinstance(value, set | frozenset):
                _check_distinct_keys(items, path)
            return [type(value).__name__, items]
        for tag, base in [
            ("array", np.ndarray),
            ("scalar", np.generic),
            ("complex", complex),
            ("bytes", bytes),
        ]:
            if isinstance(value, base):
                return [tag, self._add_array(convert_to_array(value, path), path)]
        raise InvalidArgumentError(
            f"{path} has type {type(value).__name__}; it must be a tensor, an array, a number, "
            "a string, bytes, None, or a dict, list, tuple or set of those"
        )

    def _describe_mapping(self, mapping: Mapping[Any, Any], path: str) -> Any:
        tag = next(tag for tag, base in _MAPPING_TYPES.items() if isinstance(mapping, base))
        items = [
            [
                self.describe_value(key, f"{path}.keys[{key!r}]"),
                self.describe_value(item, f"{path}[{key!r}]"),
            ]
            for key, item in mapping.items()
        ]
        _check_distinct_keys([key for key, _ in items], path)
        # load_state_dict reads each module's format version from this attribute.
        metadata = self.describe_value(getattr(mapping, "_metadata", None), f"{path}._metadata")
        return [tag, [items, metadata]]

    def _add_array(self, array: NDArray[Any], path: str) -> str:
        """Return the array's name. Paths repeat if distinct keys have the same repr."""
        name = f"{path}#{len(self.arrays)}" if path in self.arrays else path
        self.arrays[name] = array
        return name

    def _describe_tensor(self, tensor: Any, path: str) -> Any:
        """Store it in its memory order, on which fused optimizers rely. Tied weights share that."""
        is_on_accelerator = tensor.device.type not in ("cpu", "meta")
        array = convert_to_array(tensor.cpu() if is_on_accelerator else tensor, path)
        axes = sorted(range(tensor.dim()), key=lambda axis: -tensor.stride(axis))
        identity = (
            tensor.device,
            ("address", tensor.data_ptr()) if has_address(tensor) else ("object", id(tensor)),
            tensor.dtype,
            *((tensor.size(axis), tensor.stride(axis)) for axis in axes),
            tensor.is_conj(),
            tensor.is_neg(),
        )
        if identity not in self._names_by_identity:
            self._names_by_identity[identity] = self._add_array(array.transpose(axes), path)
        name = self._names_by_identity[identity]
        if axes == sorted(axes):
            return ["tensor", name]
        return ["permuted_tensor", [name, np.argsort(axes).tolist()]]


def _build_value(
    description: Any, arrays: Mapping[str, NDArray[Any]], built_leaves: dict[Any, Any]
) -> Any:
    if not isinstance(description, list):
        return description
    tag, contents = description

    def build_item(item: Any) -> Any:
        return _build_value(item, arrays, built_leaves)

    if tag in _SEQUENCE_TYPES:
        return _SEQUENCE_TYPES[tag]([build_item(item) for item in contents])
    if tag in _MAPPING_TYPES:
        items, metadata = contents
        mapping = _MAPPING_TYPES[tag]({build_item(key): build_item(item) for key, item in items})
        if metadata is not None:
            mapping._metadata = build_item(metadata)
        return mapping
    if tag in ("dtype", "device"):
        return getattr(torch, contents) if tag == "dtype" else torch.device(contents)
    if tag == "permuted_tensor":
        name, axes = contents
        return built_leaves.setdefault((name, *axes), build_item(["tensor", name]).permute(axes))
    if contents not in built_leaves:
        built_leaves[contents] = _ARRAY_DECODERS[tag](arrays[contents])
    return built_leaves[contents]


def put_state(client: Client, name: str, state: Any, **put_options: Any) -> VersionInfo:
    """Put nested tensors and scalars, such as `state_dict()` results, as one version.

    `put_options` are those of `Client.put`. Tied weights are stored once.
    """
    encoder = _StateEncoder()
    try:
        description = json.dumps(encoder.describe_value(state, "state"), separators=(",", ":"))
    except RecursionError:
        raise InvalidArgumentError("state contains itself, or is nested too deeply") from None
    return client.put(
        name, {_DESCRIPTION_NAME: description.encode(), **encoder.arrays}, **put_options
    )


def get_state(
    client: Client,
    name: str,
    version: int | None = None,
    step: int | None = None,
    newer_than: int | None = None,
    wait: bool = False,
    timeout: float | None = DEFAULT_TIMEOUT,
) -> Any:
    """Return what `put_state` stored, with its tensors on the CPU. See `Client.get`."""
    result = client.get(name, version, step, newer_than, wait, timeout=timeout)
    if not isinstance(result.data, dict) or _DESCRIPTION_NAME not in result.data:
        raise InvalidArgumentError(f"version {result.version} of {name!r} is not from put_state")
    return _build_value(json.loads(result.data[_DESCRIPTION_NAME].tobytes()), result.data, {})
