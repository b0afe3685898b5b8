"""Lends the memory of `out` to a read, without side effects that its owner would not notice."""

from __future__ import annotations

import contextlib
import sys
from collections.abc import Iterator
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from rostrum._payload import EncodedArray, EncodedPayload, encode_payload, view_output
from rostrum.errors import InvalidArgumentError, NotFoundError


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


def _stage_array(encoded: EncodedArray) -> EncodedArray:
    """The native client writes whole items, but a multi-field view shares gaps with its base."""
    name, dtype_text, array = encoded
    # The native client refuses a read-only array.
    needs_staging = _has_gaps(array.dtype) and array.flags.writeable
    return (name, dtype_text, np.empty_like(array)) if needs_staging else encoded


def _copy_fields(source: NDArray[Any], destination: NDArray[Any]) -> None:
    if destination.dtype.names is None:
        destination[...] = source
    for name in destination.dtype.names or ():
        _copy_fields(source[name], destination[name])


def _stage_output(output: EncodedPayload) -> EncodedPayload:
    if isinstance(output, list):
        return [_stage_array(encoded) for encoded in output]
    return _stage_array(output) if isinstance(output, tuple) else output


def _copy_staged_output(staged: EncodedPayload, output: EncodedPayload) -> None:
    if isinstance(staged, list) and isinstance(output, list):
        for source, destination in zip(staged, output, strict=True):
            _copy_staged_output(source, destination)
    elif staged is not output and isinstance(staged, tuple) and isinstance(output, tuple):
        _copy_fields(staged[2], output[2])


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
