"""Parts of a global array."""

from __future__ import annotations

import dataclasses
import operator
from collections.abc import Iterable, Sequence
from typing import Any, TypeAlias

from rostrum.errors import InvalidArgumentError

# (start, global_shape, ghost_before, ghost_after)
Geometry: TypeAlias = tuple[Sequence[int], Sequence[int], Sequence[int], Sequence[int]]


@dataclasses.dataclass(slots=True, eq=False)
class Block:
    """An array for `put`, with its position in the global array that `Step.read` assembles.

    `ghost` is the number of cells on each side that are not part of the block: one number, or for
    each axis a number or a (before, after) pair. `start` is the global index of the first element
    that is no ghost cell.
    """

    data: Any = dataclasses.field(repr=False)
    start: int | Iterable[int]
    global_shape: int | Iterable[int]
    ghost: int | Iterable[int | tuple[int, int]] | None = 0


def _convert_indexes(values: Any, parameter: str) -> list[int]:
    try:
        indexes = [
            operator.index(value)
            for value in (values if isinstance(values, Iterable) else [values])
        ]
        if all(0 <= index < 2**63 for index in indexes):
            return indexes
    except TypeError:
        pass
    raise InvalidArgumentError(f"{parameter} is {values!r:.200}; it must be non-negative integers")


def encode_geometry(block: Block, axis_count: int, parameter: str) -> Geometry:
    ghost = block.ghost if isinstance(block.ghost, Iterable) else [block.ghost or 0] * axis_count
    widths = [_convert_indexes(entry, f"the ghost of {parameter}") for entry in ghost]
    if len(widths) != axis_count or any(len(pair) not in (1, 2) for pair in widths):
        raise InvalidArgumentError(
            f"the ghost of {parameter} is {block.ghost!r:.200}; it must be one number, or a number "
            f"or a pair for each of the {axis_count} axes"
        )
    return (
        _convert_indexes(block.start, f"the start of {parameter}"),
        _convert_indexes(block.global_shape, f"the global_shape of {parameter}"),
        [pair[0] for pair in widths],
        [pair[-1] for pair in widths],
    )


def list_blocks(data: Any) -> Sequence[Block] | None:
    """Return None unless `data` is a Block, or a list or tuple of them."""
    if isinstance(data, Block):
        return [data]
    is_list = isinstance(data, list | tuple) and all(isinstance(item, Block) for item in data)
    return data if is_list else None
