"""The engine must print the same as BP5 through pairs of faults; see soak_launched_space.py."""

import concurrent.futures
import contextlib
import threading

import pytest
from installations import Workspace
from test_exchange import READER_COUNT, WRITER_COUNT, assert_same_lines, read_through_bp5

import paired_faults
from fault_rounds import DURATION, run_maintenance_round, run_random_rounds
from launched_run import open_launched_run

pytestmark = pytest.mark.timeout(900 + 2 * DURATION)

WRITE_OPTIONS = {"steps": 6, "large": 1}


def repeat_exchanges(workspace, network, stopped):
    """Return the number of exchanges. A program uses shared memory only on its node's host."""
    expected = read_through_bp5(workspace, ("write", WRITER_COUNT, WRITE_OPTIONS))
    nodes = workspace.cluster.nodes
    index = 0
    while not stopped.is_set():
        name, output = f"data{index}.bp", f"actual{index}"
        writer_node, reader_node = nodes[index % len(nodes)], nodes[3 * index % len(nodes)]
        options = WRITE_OPTIONS | {"AsyncWrite": index % 2 == 0, "Node": writer_node.name}
        with network.enter_host(nodes[index % 2]):
            jobs = [
                workspace.start_exchange("write", name, WRITER_COUNT, **options),
                workspace.start_exchange(
                    "read", name, READER_COUNT, output=output, Node=reader_node.name
                ),
            ]
        for job in jobs:
            job.wait_for_success()
        assert_same_lines(workspace.read_outputs(output), expected)
        index += 1
    return index


def test_exchanges_through_paired_faults(installation, disk_directory):
    rounds = [*map(paired_faults.make_paired_round, paired_faults.SLOW_PARTS[:-1])]
    stopped = threading.Event()
    with (
        open_launched_run(disk_directory) as (run, network),
        contextlib.closing(Workspace(installation, run.cluster, disk_directory)) as workspace,
        concurrent.futures.ThreadPoolExecutor(1) as pool,
    ):
        exchanges = pool.submit(repeat_exchanges, workspace, network, stopped)
        try:
            run_random_rounds([*rounds, run_maintenance_round], run, network)
        finally:
            stopped.set()
        assert exchanges.result() > 0
        print(f"{exchanges.result()} exchanges")
        run.finish_and_check()
