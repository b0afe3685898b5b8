"""Protects the bytes between the fields of `out`, which a multi-field view shares with its base.

The native client writes whole items, so it receives such an array in a temporary one.
"""

from __future__ import annotations

from typing import Any

import numpy as np
from numpy.typing import NDArray

from rostrum._payload import EncodedArray, EncodedPayload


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
    name, dtype_text, array = encoded
    # The native client refuses a read-only array.
    needs_staging = _has_gaps(array.dtype) and array.flags.writeable
    return (name, dtype_text, np.empty_like(array)) if needs_staging else encoded


def _copy_fields(source: NDArray[Any], destination: NDArray[Any]) -> None:
    if destination.dtype.names is None:
        destination[...] = source
    for name in destination.dtype.names or ():
        _copy_fields(source[name], destination[name])


def stage_output(output: EncodedPayload | None) -> EncodedPayload | None:
    """Return the memory that the native client may overwrite for `output`."""
    if isinstance(output, list):
        return [_stage_array(encoded) for encoded in output]
    return _stage_array(output) if isinstance(output, tuple) else output


def copy_staged_output(staged: EncodedPayload | None, output: EncodedPayload | None) -> None:
    if isinstance(staged, list) and isinstance(output, list):
        for source, destination in zip(staged, output, strict=True):
            copy_staged_output(source, destination)
    elif staged is not output and isinstance(staged, tuple) and isinstance(output, tuple):
        _copy_fields(staged[2], output[2])
