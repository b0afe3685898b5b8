"""rostrum.torch and the LAMMPS example, with Debian's Python, PyTorch and LAMMPS."""

import concurrent.futures
import json
import os
import re
import sys
from pathlib import Path

import numpy as np
import pytest

from client_programs import SYSTEM_PYTHON, require_modules
from harness import SOURCE_DIRECTORY, make_environment, run_program


@pytest.fixture
def client(shared_cluster, stream):
    """A client of a closed stream with 101 samples, most of them under one name."""
    require_modules("rostrum, torch")
    client = shared_cluster.connect()
    client.create_stream(stream, until_consumed=["training"])
    for index in range(101):
        client.put(f"{stream}/{max(index - 80, 0) // 7}", bytes(index * 1000), step=index)
    client.close_stream(stream)
    return client


def train(
    cluster, rank_count, dataset_options, loader_options, step_limit=None, rollback_step=None
):
    """Return each rank's batches of sample ids."""
    rendezvous = f"file://{cluster.directory}/{os.urandom(8).hex()}?world_size={rank_count}"
    environment = make_environment(cluster.space) | {
        "GLOO_SOCKET_IFNAME": "lo",
        "OMP_NUM_THREADS": "1",
    }

    def run_rank(rank):
        arguments = json.dumps(
            [
                f"{rendezvous}&rank={rank}",
                dataset_options,
                loader_options,
                step_limit,
                rollback_step,
            ]
        )
        program = Path(__file__).parent / "programs/train_rank.py"
        return json.loads(
            run_program(SYSTEM_PYTHON, program, arguments, env=environment).stdout.splitlines()[-1]
        )

    with concurrent.futures.ThreadPoolExecutor(rank_count) as pool:
        return list(pool.map(run_rank, range(rank_count)))


def list_samples(ranks):
    return [sample for batches in ranks for batch in batches for sample in batch]


def list_unacknowledged(client, stream):
    ranges = client.list_unacknowledged(f"{stream}/*", "training").ranges
    return [client.stat(name, version).step for name, versions in ranges for version in versions]


@pytest.mark.parametrize("start_method", ["fork", "spawn"])
def test_ranks_take_equal_steps_and_leave_the_remainder(
    shared_cluster, client, stream, start_method
):
    loader_options = {"batch_size": 2, "num_workers": 2, "multiprocessing_context": start_method}
    ranks = train(shared_cluster, 4, {"pattern": f"{stream}/*"}, loader_options)
    assert [len(batches) for batches in ranks] == [12] * 4
    assert sorted(list_samples(ranks) + list_unacknowledged(client, stream)) == list(range(101))


def test_commit_omits_prefetched_samples_and_a_restart_gets_them(shared_cluster, client, stream):
    options = {"pattern": f"{stream}/*"}, {"num_workers": 2, "prefetch_factor": 8}
    first_run = list_samples(train(shared_cluster, 2, *options, step_limit=3))
    assert len(list_unacknowledged(client, stream)) == 101 - 6
    assert sorted(first_run + list_samples(train(shared_cluster, 1, *options))) == list(range(101))


def test_replays_come_from_the_window_although_commits_retire_samples(
    shared_cluster, client, stream
):
    samples = list_samples(train(shared_cluster, 1, {"pattern": f"{stream}/*", "window": 10}, {}))
    new_samples, replays = samples[::2], samples[1::2]
    assert sorted(new_samples) == list(range(101))
    ages = {index - new_samples.index(sample) for index, sample in enumerate(replays)}
    assert ages == set(range(10))
    assert list_unacknowledged(client, stream) == []


def test_ranks_stay_in_step_without_rolled_back_samples(shared_cluster, stream):
    require_modules("rostrum, torch")
    client = shared_cluster.connect()
    for step in range(20):
        client.put(f"{stream}/0", b"", step=step)
    ranks = train(
        shared_cluster, 2, {"pattern": f"{stream}/*"}, {"idle_timeout": 0}, rollback_step=0
    )
    assert len(ranks[0]) == len(ranks[1])
    assert set(list_samples(batches[1:] for batches in ranks)) == set(range(100, 104))


@pytest.mark.parametrize("case", ["TensorTest", "DatasetTest", "VersionDatasetTest"])
def test_single_process_cases(shared_cluster, case):
    require_modules("rostrum, torch")
    program = Path(__file__).parent / "programs/torch_cases.py"
    environment = make_environment(shared_cluster.space) | {"OMP_NUM_THREADS": "1"}
    assert "\nOK\n" in run_program(SYSTEM_PYTHON, program, case, env=environment).stderr


def test_package_does_not_import_torch():
    script = "import sys, rostrum; print('torch' in sys.modules)"
    assert run_program(sys.executable, "-c", script, env=make_environment("")).stdout == "False\n"


def test_training_example_runs_with_the_start_method_of_python_3_14(shared_cluster, tmp_path):
    """A forkserver worker imports the main module."""
    require_modules("rostrum, torch")
    client = shared_cluster.connect()
    client.delete_stream("reduced")
    client.create_stream("reduced", until_consumed=["training"])
    for _ in range(4):
        client.put("reduced/0", {"features": np.ones(16, "f4"), "energy": np.ones(1, "f4")})
    client.close_stream("reduced")
    script = """import multiprocessing, os, runpy
multiprocessing.set_start_method("forkserver")
runpy.run_path(os.path.abspath("train.py"), run_name="__main__")"""
    rendezvous = f"file://{tmp_path}/rendezvous?rank=0&world_size=1"
    environment = make_environment(shared_cluster.space) | {"GLOO_SOCKET_IFNAME": "lo"}
    environment["PYTHONDONTWRITEBYTECODE"] = "1"
    directory = SOURCE_DIRECTORY / "examples/lammps"
    run_program(SYSTEM_PYTHON, "-c", script, rendezvous, env=environment, cwd=directory)
    assert list_unacknowledged(client, "reduced") == []


def test_lammps_campaign_loses_at_most_two_periods():
    require_modules("rostrum, torch, lammps, mpi4py")
    program = SOURCE_DIRECTORY / "examples/lammps/run_campaign.py"
    options = ["--cells=8", "--period=100", "--periods=20"]
    # After SIGINT, the program stops its stages and its space.
    command = ["timeout", "--foreground", "--signal=INT", 240, SYSTEM_PYTHON, program, *options]
    output = run_program(*command, env=make_environment("")).stdout
    _, before_failure, after_failure = output.split("starting after step ")
    progress = re.compile(r"step (\d+), energy (\S+), model (\d+)")
    first_run, second_run = progress.findall(before_failure), progress.findall(after_failure)
    resumed_step = int(after_failure.split()[0])
    assert resumed_step >= int(first_run[-1][0]) - 100  # One more period may have been under way.
    assert [int(step) for step, _, _ in second_run] == list(range(resumed_step + 100, 2001, 100))
    assert int(second_run[-1][2]) > int(first_run[0][2])
    assert "campaign: finished" in output
