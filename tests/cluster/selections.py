"""Seeded random arrays and selections, for comparisons with NumPy."""

import numpy as np

DTYPES = ["u1", "<i2", "<f4", "<f8", "<c16", "S3", [("id", "<i4"), ("x", "<f8", (3,))]]


def make_array(random, shape, dtype):
    dtype = np.dtype(dtype)
    data = random.bytes(int(np.prod(shape)) * dtype.itemsize)
    return np.frombuffer(data, dtype).reshape(shape).copy()


def make_axis_selection(random, length):
    if length > 0 and random.random() < 0.25:
        return int(random.integers(-length, length))
    start, stop = (
        None if random.random() < 0.4 else int(random.integers(-length - 2, length + 3))
        for _ in range(2)
    )
    step = [None, None, 1, 2, 3, 7, -1, -2, length + 1][random.integers(9)]
    # Most random pairs of bounds would select nothing.
    if not range(length)[start:stop:step] and random.random() < 0.9:
        start, stop = stop, start
    return slice(start, stop, step)


def make_selection(random, shape):
    entries = [make_axis_selection(random, length) for length in shape]
    first, last = sorted(random.integers(0, len(shape) + 1, 2))
    if (form := random.random()) < 0.2:
        entries[first:last] = [...]
    elif form < 0.4:
        del entries[last:]
    if random.random() < 0.1:
        entries.insert(first, None)
    return tuple(entries)


def make_output(random, expected):
    """Return an array like `expected`, with a random order, gaps and reversed axes."""
    steps = [int(random.choice([1, 1, 2, -1])) for _ in expected.shape]
    shape = [length * abs(step) for length, step in zip(expected.shape, steps, strict=True)]
    base = np.zeros(shape, expected.dtype, order=random.choice(["C", "F"]))
    return base[(*(slice(None, None, step) for step in steps), ...)]


def select_elements(array, selection):
    """Like array[selection], but the result is never a scalar."""
    return array[selection if ... in selection else (*selection, ...)]


def assert_same_bytes(actual, expected, description=""):
    """Random bytes include NaNs, so the elements are not compared as numbers."""
    assert (actual.dtype, actual.shape) == (expected.dtype, expected.shape), description
    is_equal = actual.tobytes() == expected.tobytes()
    assert is_equal, description
