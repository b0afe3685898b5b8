"""Every workload through pairs of faults, in a space that `up` starts with default settings.

pytest collects this file only by its path. fault_rounds.py describes the environment variables.
"""

import concurrent.futures
import contextlib
import itertools
import shutil
import threading
import time

import pytest

import checkpoint_workload
import link_faults
import paired_faults
import workload
from checked_run import CheckedRun
from client_programs import SYSTEM_PYTHON
from fault_rounds import (
    DURATION,
    SEED,
    run_maintenance_round,
    run_random_rounds,
    run_signal_round,
    run_successive_round,
)
from launched_run import open_launched_run
from recording_client import check_result
from versions import check_versions, put_versions

pytestmark = pytest.mark.timeout(900 + 2 * DURATION)

PAIRED_ROUNDS = list(map(paired_faults.make_paired_round, paired_faults.SLOW_PARTS))
ALL_CALLS = {"uses_queues_and_steps": True, "role_modules": ["dataset_workload", "large_workload"]}
ALL_CALLS["python"] = SYSTEM_PYTHON
# Logs in RAM rule out durability="disk".
VOLATILE_STREAMS = workload.STREAMS | {"checkpoint": {"keep_last": 30}}


@pytest.fixture
def launch_run(disk_directory):
    """A function with the options of open_launched_run."""
    with contextlib.ExitStack() as cleanup:
        yield lambda *arguments, **options: cleanup.enter_context(
            open_launched_run(disk_directory, *arguments, **options)
        )


def check_all_calls(run):
    records = run.finish_and_check()
    successes = {record.operation for record in records if record.result == "ok"}
    assert {"nack", "read_step", "list_versions", "retire_all", "commit_batches"} <= successes


def test_paired_faults(launch_run):
    run, network = launch_run(**ALL_CALLS)
    run_random_rounds([*PAIRED_ROUNDS, link_faults.run_assigner_round], run, network)
    check_all_calls(run)


def test_several_adapters(launch_run):
    run, network = launch_run(adapter_count=link_faults.ADAPTER_COUNT, **ALL_CALLS)
    rounds = [paired_faults.make_paired_round(paired_faults.lose_adapter), run_maintenance_round]
    run_random_rounds([*rounds, link_faults.run_adapter_round], run, network)
    check_all_calls(run)


def test_detours_of_large_objects(launch_run):
    run, network = launch_run(role_modules=["large_workload"])
    rounds = [paired_faults.make_paired_round(paired_faults.slow_worker_paths)] * 3
    run_random_rounds([*rounds, link_faults.run_failing_relay_round], run, network)
    run.finish_and_check()


def test_full_space(launch_run):
    options = {"pulls_backlog": True, "changes_streams": True, "call_timeout": 0.5}
    run, network = launch_run({"ram": "16MB", "disk": "20MB"}, **options)
    run_random_rounds([*PAIRED_ROUNDS[:-1], run_maintenance_round], run, network)
    assert any(record.result == "backpressure" for record in run.finish_and_check())


def run_reallocation_round(generator, run, _network, allow_loss=False):
    """Stop the space with `down` or a signal, and lose the RAM of every host."""
    if generator.random() < 0.5:
        run.stop_nodes_cleanly()
    else:
        run.record_stop("signals", run.cluster.nodes)
        for node in run.cluster.nodes:
            node.process.terminate()
        run.wait_for_clean_exits(run.cluster.nodes, "terminate")
    for node in run.cluster.nodes:
        shutil.rmtree(node.data_directory)
    run.recover_space(allow_loss)


def run_power_loss_round(generator, run, _network):
    """Every host loses its RAM, perhaps during its flush. Some logs have been saved before."""
    if generator.random() < 0.7:
        for node in run.cluster.nodes:
            node.process.terminate()
        time.sleep(10 ** generator.uniform(-2, 0))
    for node in run.cluster.nodes:
        node.kill()
    run.inject_fault("wipe", run.cluster.nodes)
    CheckedRun.end_faults(run)  # The nodes start in the next line.
    if run.cluster.run_up("--timeout=20s", check=False).returncode != 0:
        run.client.history.record_note("accept_loss")
        run.cluster.run_cli("recover", "--accept-loss")
    run.recover_space(allow_loss=True)
    run.wait_for_progress()


def test_power_losses(launch_run, disk_directory):
    up_options = {"spill_dir": disk_directory / "spill", "ram": "32MB"}
    run, network = launch_run(up_options, streams=VOLATILE_STREAMS, call_timeout=2)
    client, saved_versions = run.cluster.connect(), []
    # A pattern omits a name of which a recovery has neither a record nor a copy; see recovery.md.
    for stream, index in itertools.product(VOLATILE_STREAMS, range(workload.NAMES_PER_STREAM)):
        check_result(run.client.put(f"{stream}/{index}", step=1))

    def run_stop_round(*arguments):
        saved_versions.extend(put_versions(client, f"saved{len(saved_versions)}"))
        run_reallocation_round(*arguments, allow_loss=True)

    def run_checked_power_loss_round(*arguments):
        run_power_loss_round(*arguments)
        check_versions(client, saved_versions)

    run_random_rounds([run_stop_round, *[run_checked_power_loss_round] * 2], run, network)
    run.finish_and_check()


def test_diskless_hosts(launch_run, disk_directory):
    up_options = {"spill_dir": disk_directory / "spill"}
    run, network = launch_run(up_options, streams=VOLATILE_STREAMS, **ALL_CALLS)
    rounds = [run_reallocation_round, run_reallocation_round, run_successive_round]
    run_random_rounds([*rounds, run_signal_round, *PAIRED_ROUNDS[-3:]], run, network)
    check_all_calls(run)


def test_checkpoints_and_restores(launch_run):
    streams = checkpoint_workload.WORKLOAD_STREAMS
    run, network = launch_run(streams=streams, pulls_backlog=True, uses_queues_and_steps=True)
    checkpoint_workload.put_bulk_versions(run)
    checkpointer, stopped = checkpoint_workload.Checkpointer(run, SEED), threading.Event()
    with concurrent.futures.ThreadPoolExecutor(1) as pool:
        checkpoints = pool.submit(checkpointer.take_checkpoints, stopped)
        try:
            run_random_rounds([*PAIRED_ROUNDS[:-1], run_maintenance_round], run, network)
        finally:
            stopped.set()
    checkpoints.result()
    records = run.finish_and_check()
    assert checkpointer.states
    for state in checkpointer.states:
        checkpoint_workload.check_restored_state(state, records)
