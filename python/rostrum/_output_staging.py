"""Lends the memory of `out` to a read, without side effects that its owner would not notice."""

from __future__ import annotations

import contextlib
import itertools
import sys
from collections.abc import Iterator
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from rostrum._payload import EncodedArray, EncodedPayload, encode_payload, view_output
from rostrum.errors import InvalidArgumentError, NotFoundError

# Beyond this effort, NumPy assumes that two strided arrays overlap.
_MAX_OVERLAP_WORK: Any = 1000


class Output(NamedTuple):
    memory: EncodedPayload  # What the native client may overwrite.
    data: Any  # `out` as the types that decode_payload returns.


def _has_gaps(dtype: np.dtype[Any]) -> bool:
    if dtype.fields is None:
        return False
    end_offset = 0
    for field_type, offset, *_ in sorted(dtype.fields.values(), key=lambda field: field[1]):
        if offset > end_offset or _has_gaps(field_type.base):
            return True
        end_offset = max(end_offset, offset + field_type.itemsize)
    return end_offset < dtype.itemsize


def _get_byte_range(array: NDArray[Any]) -> tuple[int, int]:
    address = array.__array_interface__["data"][0]
    if array.flags.forc:
        return address, address + array.nbytes
    offsets = [
        (length - 1) * stride for length, stride in zip(array.shape, array.strides, strict=True)
    ]
    start = address + sum(offset for offset in offsets if offset < 0)
    return start, start + sum(map(abs, offsets)) + array.itemsize


def _find_shared_arrays(arrays: list[NDArray[Any]]) -> set[int]:
    """Return the indexes of those that may share an element with another, as tied weights do."""
    indexes: set[int] = set()
    if all(array.flags.owndata for array in arrays) and len(set(map(id, arrays))) == len(arrays):
        return indexes
    open_ranges: list[tuple[int, int]] = []  # (end address, index)
    for (start, end), index in sorted(zip(map(_get_byte_range, arrays), itertools.count())):
        open_ranges = [entry for entry in open_ranges if entry[0] > start]
        for _, other in open_ranges:
            if np.may_share_memory(arrays[index], arrays[other], _MAX_OVERLAP_WORK):
                indexes |= {index, other}
        open_ranges.append((end, index))
    return indexes


def _stage_array(encoded: EncodedArray, is_shared: bool = False) -> EncodedArray:
    """The native client writes whole items, but a multi-field view shares gaps with its base."""
    name, dtype_text, array = encoded
    # The native client refuses a read-only array.
    needs_staging = (is_shared or _has_gaps(array.dtype)) and array.flags.writeable
    return (name, dtype_text, np.empty_like(array)) if needs_staging else encoded


def _copy_fields(source: NDArray[Any], destination: NDArray[Any]) -> None:
    if destination.dtype.names is None:
        destination[...] = source
    for name in destination.dtype.names or ():
        _copy_fields(source[name], destination[name])


def _stage_output(output: EncodedPayload) -> EncodedPayload:
    if isinstance(output, list):
        shared_indexes = _find_shared_arrays([array for _, _, array in output])
        return [_stage_array(entry, index in shared_indexes) for index, entry in enumerate(output)]
    return _stage_array(output) if isinstance(output, tuple) else output


def _copy_staged_output(staged: EncodedPayload, output: EncodedPayload) -> None:
    if isinstance(staged, list) and isinstance(output, list):
        for source, destination in zip(staged, output, strict=True):
            _copy_staged_output(source, destination)
    elif staged is not output and isinstance(staged, tuple) and isinstance(output, tuple):
        _copy_fields(staged[2], output[2])


def _has_same_bits(first: NDArray[Any], second: NDArray[Any]) -> bool:
    if first.dtype.names is None:
        return first.tobytes() == second.tobytes()
    return all(_has_same_bits(first[name], second[name]) for name in first.dtype.names)


def _check_staged_output(staged: EncodedPayload, output: EncodedPayload) -> None:
    """Arrays may share memory only if the version has the same values for them."""
    if not (isinstance(staged, list) and isinstance(output, list)):
        return
    for (name, _, source), (_, _, destination) in zip(staged, output, strict=True):
        if source is not destination and not _has_same_bits(source, destination):
            raise InvalidArgumentError(
                f"out[{name!r}] shares its memory with another array of out, but the version has "
                "different values for them"
            )


def _notify_autograd(data: Any) -> None:
    """Count a modification of each tensor that `data` views, as an in-place operation does."""
    torch = sys.modules.get("torch")
    if torch is None:
        return
    for view in data.values() if isinstance(data, dict) else [data]:
        owner = view
        while owner is not None and not isinstance(owner, torch.Tensor):
            owner = owner.obj if isinstance(owner, memoryview) else getattr(owner, "base", None)
        if owner is not None and not owner.is_inference():
            alias = owner.detach()  # It shares the version counter.
            alias.copy_(alias)  # This moves no data. PyTorch 1.13 lacks increment_version.


@contextlib.contextmanager
def open_output(out: Any) -> Iterator[Output]:
    """Yield the memory into which the block reads, and complete the read after it."""
    output = encode_payload(out, "out")
    staged, data = _stage_output(output), view_output(output)
    try:
        yield Output(staged, data)
    except (InvalidArgumentError, NotFoundError):
        raise  # Nothing was read, as in a poll for a newer version.
    except BaseException:
        _notify_autograd(data)
        raise
    _copy_staged_output(staged, output)
    _notify_autograd(data)
    _check_staged_output(staged, output)
