"""Many readers of one strided selection exhaust the memory of all its holders, and it is lost.

Trigger: no fault. 150 clients call `get(selection=np.s_[:, :, :128])` on one array of 134 MB. Each
holder's heap grows outside `--ram`, by up to 7.4 GB. With `--ram 500MB` under a limit of 2 GB, both
holders run out of memory at the same time. They cannot flush, and abort after two minutes with
std::bad_alloc. After their restart, the version is lost.

Cause: SelectionServer::ReadSelections (src/node/get/selection_server.cc) and
SelectionFetcher::ServeClient (src/node/get/selection_fetcher.cc) admit every request. Each gathers
up to 4 MiB into heap buffers, and each client has 8 requests in flight. Only the outbox has a
bound; beyond it, the bytes wait in the replies. The pieces alternate between the holders, and a
late request is repeated on the other holder.
"""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

from harness import capture_error

ADDRESS_SPACE_LIMIT = 2_000_000_000
SELECTION = np.s_[:, :, :128]
MAX_GROWTH_BYTES = 300_000_000


def start_with_field(create_cluster, command_prefix):
    cluster = create_cluster(4, ram="500MB", disk="1GB")
    for node in cluster.nodes:
        node.command_prefix = command_prefix
    field = np.random.default_rng(1).random((256, 256, 256))
    info = cluster.start().connect("n0").put("field/0", field)
    return cluster, cluster.get_holders(info), field


def read_concurrently(cluster, expected, selection, reader_count):
    """Return the errors. The readers store the same bytes in one array, to save memory."""
    out = np.empty(expected.shape)
    clients = [cluster.connect(f"n{index % 4}") for index in range(reader_count)]

    def read_field(client):
        return capture_error(client.get, "field/0", selection=selection, out=out)

    with ThreadPoolExecutor(reader_count) as pool:
        errors = [error for error in pool.map(read_field, clients) if error]
    assert errors or np.array_equal(out, expected)
    return errors


def get_peak_resident_bytes(node):
    lines = Path(f"/proc/{node.pid}/status").read_text().splitlines()
    return next(1024 * int(line.split()[1]) for line in lines if line.startswith("VmHWM"))


def check_version_survives_readers(create_cluster, selection):
    prefix = ["prlimit", "--core=0", f"--as={ADDRESS_SPACE_LIMIT}"]
    cluster, holders, field = start_with_field(create_cluster, prefix)
    errors = read_concurrently(cluster, field[selection or ...], selection, reader_count=150)
    exiting_nodes = [node for node in holders if "before exit" in node.read_log()]
    exit_codes = {node.name: node.wait_for_exit(timeout=150) for node in exiting_nodes}
    for node in exiting_nodes:
        node.log_path.rename(node.log_path.with_suffix(".old"))
        node.start(wait=False)
    cluster.wait_until_ready()
    error = capture_error(cluster.connect().get, "field/0")
    assert error is None, f"reads alone lost the version; its holders exited with {exit_codes}"
    assert not exit_codes and not errors


@pytest.mark.xfail(strict=False)
def test_holder_memory_is_bounded(create_cluster):
    cluster, holders, field = start_with_field(create_cluster, [])
    start_bytes = max(map(get_peak_resident_bytes, holders))
    assert not read_concurrently(cluster, field[SELECTION], SELECTION, reader_count=80)
    growth_bytes = max(map(get_peak_resident_bytes, holders)) - start_bytes
    assert growth_bytes < MAX_GROWTH_BYTES, f"a holder grew by {growth_bytes / 1e9:.2f} GB"


@pytest.mark.xfail(strict=False)
def test_version_survives_a_fan_in_of_selections(create_cluster):
    check_version_survives_readers(create_cluster, SELECTION)
