"""Incompressible arrays that differ between hand-offs, and their verification."""

import numpy as np

from handoff.systems import Array

BLOCK_ELEMENT_COUNT = 8192


def create_array(object_bytes: int, seed: int) -> Array:
    return np.random.SFC64(seed).random_raw(object_bytes // 8)


def stamp_array(array: Array, index: int) -> None:
    """Write `index` to every 64 KiB block, so that stale bytes are detected."""
    array[::BLOCK_ELEMENT_COUNT] = index


def sum_blocks(array: Array) -> Array:
    return np.add.reduceat(array, np.arange(0, len(array), BLOCK_ELEMENT_COUNT))


class Verifier:
    def __init__(self, object_bytes: int, seed: int) -> None:
        array = create_array(object_bytes, seed)
        stamp_array(array, 0)
        self.block_sums = sum_blocks(array)

    def check_stamps(self, array: Array, index: int) -> None:
        if not (array[::BLOCK_ELEMENT_COUNT] == index).all():
            raise ValueError(f"object {index} has a block of another object")

    def check_every_byte(self, array: Array, index: int) -> None:
        if not np.array_equal(sum_blocks(array), self.block_sums + np.uint64(index)):
            raise ValueError(f"object {index} has wrong bytes")
