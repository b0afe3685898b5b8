"""Many readers of one strided selection take a bounded amount of memory on its holders."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

SELECTION = np.s_[:, :, :128]
READER_COUNT = 80
# Without a budget, a holder grows by 3 GB. With slow readers, its outbox alone may hold 335 MB.
MAX_GROWTH_BYTES = 500_000_000


def get_peak_resident_bytes(node):
    lines = Path(f"/proc/{node.pid}/status").read_text().splitlines()
    return next(1024 * int(line.split()[1]) for line in lines if line.startswith("VmHWM"))


def test_holder_memory_is_bounded(start_cluster):
    cluster = start_cluster(4, ram="300MB", disk="1GB")
    field = np.random.default_rng(1).random((256, 256, 256))
    holders = cluster.get_holders(cluster.connect("n0").put("field/0", field))
    start_bytes = max(map(get_peak_resident_bytes, holders))
    out = np.empty(field[SELECTION].shape)  # The readers store the same bytes, to save memory.
    clients = [cluster.connect(f"n{index % 4}") for index in range(READER_COUNT)]

    def read_field(client):
        client.get("field/0", selection=SELECTION, out=out, timeout=180)

    with ThreadPoolExecutor(READER_COUNT) as pool:
        list(pool.map(read_field, clients))
    assert np.array_equal(out, field[SELECTION])
    growth_bytes = max(map(get_peak_resident_bytes, holders)) - start_bytes
    assert growth_bytes < MAX_GROWTH_BYTES
