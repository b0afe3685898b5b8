"""`step.read` of a spilled array of many small blocks reads each chunk from disk only a few times."""

import itertools
from pathlib import Path

import numpy as np

import rostrum
from harness import capture_error

LENGTH = 256
MAX_AMPLIFICATION = 10


def count_read_bytes(cluster):
    """Return the bytes that the nodes' system calls have read."""
    return sum(int(Path(f"/proc/{node.pid}/io").read_text().split()[1]) for node in cluster.nodes)


def check_spilled_array_is_read_once(cluster, block_length):
    client = cluster.connect("n0")
    field = np.random.default_rng(1).random((LENGTH,) * 3)
    blocks = [
        rostrum.Block(field[tuple(slice(i, i + block_length) for i in start)], start, field.shape)
        for start in itertools.product(range(0, LENGTH, block_length), repeat=3)
    ]
    client.put("field/0", {"c": blocks}, step=1)
    step, out = client.get_step("field", name_count=1), np.empty_like(field)
    start_bytes = count_read_bytes(cluster)
    error = capture_error(step.read, "c", out=out)
    read_bytes = count_read_bytes(cluster) - start_bytes
    assert error is None and read_bytes < MAX_AMPLIFICATION * field.nbytes, (
        f"the nodes read {read_bytes / 1e9:.1f} GB for an array of {field.nbytes / 1e9:.2f} GB in "
        f"{len(blocks)} blocks; the error is {error}"
    )
    assert np.array_equal(out, field)


def test_spilled_array_of_small_blocks_is_readable(start_cluster):
    check_spilled_array_is_read_once(start_cluster(3, ram="32MB", disk="1GB"), block_length=8)
