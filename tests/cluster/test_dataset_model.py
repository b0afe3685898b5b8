"""StreamDataset retires only what was committed or omitted, in random programs with faults."""

import collections
import concurrent.futures
import itertools
import json
import random
from pathlib import Path

import pytest

from client_programs import SYSTEM_PYTHON, require_modules
from harness import make_environment, run_program

SAMPLE_COUNT = 120


def create_scenario(generator, stream, directory, worker_count, drop_last, has_faults):
    faults = {}
    if has_faults:
        faults = dict.fromkeys(generator.sample(range(SAMPLE_COUNT), 2), "error")
        if worker_count and drop_last:
            faults[generator.randrange(SAMPLE_COUNT)] = "kill"
    limits = sorted(generator.sample(range(SAMPLE_COUNT), 1 if worker_count else 8))
    return {
        "stream": stream,
        "log": str(directory / stream),
        "arrivals": list(itertools.pairwise([0, *limits, SAMPLE_COUNT])),
        "omitted_share": generator.choice([0.1, 0.3, 0.6]),
        "shuffle": generator.random() < 0.5,
        "faults": faults,
        # DataLoader's own queues do not survive an exception at every instruction.
        "has_interrupts": has_faults and not worker_count,
        "loader_options": {
            "batch_size": generator.choice([1, 2, 5]),
            "drop_last": drop_last,
            "num_workers": worker_count,
        },
    }


def check_records(client, scenario, records):
    options, rank_count = scenario["loader_options"], len(records)
    decisions = collections.defaultdict(list)
    for line in Path(scenario["log"]).read_text().splitlines():
        step, is_kept = json.loads(line)
        decisions[step].append(is_kept)
    batches = [batch for rank_batches, _ in records for batch in rank_batches]
    trained_steps = [step for batch in batches for step in batch]
    committed_steps = {step for _, steps in records for step in steps}
    retained_steps = {info.step for info in client.list_versions(scenario["stream"] + "/*")}
    retired_steps = set(range(SAMPLE_COUNT)) - retained_steps

    assert len({len(rank_batches) for rank_batches, _ in records}) == 1
    assert len(trained_steps) == len(set(trained_steps))
    assert retired_steps & set(trained_steps) == committed_steps
    # A worker that is being replaced can log after its successor.
    start = 0 if scenario["faults"] and options["num_workers"] else -1
    assert all(False in decisions[step][start:] for step in retired_steps - committed_steps)
    if options["drop_last"]:
        assert {len(batch) for batch in batches} == {options["batch_size"]}
    # A rank can hold a batch and the start of another when the epoch ends.
    waiting_steps = [
        step for step in retained_steps - set(trained_steps) if all(decisions[step][-1:])
    ]
    assert len(waiting_steps) < 2 * rank_count * options["batch_size"]
    if not scenario["faults"] and (rank_count == 1 or not options["num_workers"]):
        assert {len(values) for values in decisions.values()} <= {0, 1}


@pytest.mark.parametrize("rank_count", [1, 3])
@pytest.mark.parametrize("worker_count", [0, 2])
def test_only_committed_or_omitted_samples_retire(
    shared_cluster, stream, tmp_path, rank_count, worker_count
):
    require_modules("rostrum, torch")
    client, generator = shared_cluster.connect(), random.Random(10 * rank_count + worker_count)
    variants = itertools.product([False, True], [False, True], range(1 if worker_count else 3))
    scenarios = [
        create_scenario(generator, f"s{index}_{stream}", tmp_path, worker_count, *variant[:2])
        for index, variant in enumerate(variants)
    ]
    for scenario in scenarios:
        client.create_stream(scenario["stream"], until_consumed=["training"])
    environment = make_environment(shared_cluster.space) | {
        "GLOO_SOCKET_IFNAME": "lo",
        "OMP_NUM_THREADS": "1",
    }

    def run_rank(rank):
        rendezvous = f"file://{tmp_path}/rendezvous?world_size={rank_count}&rank={rank}"
        arguments = json.dumps({"rendezvous": rendezvous, "scenarios": scenarios})
        program = Path(__file__).parent / "programs/dataset_model_rank.py"
        return json.loads(run_program(SYSTEM_PYTHON, program, arguments, env=environment).stdout)

    with concurrent.futures.ThreadPoolExecutor(rank_count) as pool:
        records_by_rank = list(pool.map(run_rank, range(rank_count)))
    for scenario, *records in zip(scenarios, *records_by_rank, strict=True):
        print(scenario)
        check_records(client, scenario, records)
