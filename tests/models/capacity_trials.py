"""Runs each workload with and without a tolerated fault, under both admission rules.

Usage: capacity_trials.py SEED_COUNT PROCESS_COUNT
"""

import collections
import itertools
import multiprocessing
import random
import sys

from capacity_space import HoldingsSpace, Layout, TotalsSpace
from capacity_workloads import GrowingVersions, Pipeline, RetainedOutputs, RetainedSteps

WORKLOAD_TYPES = (Pipeline, RetainedOutputs, RetainedSteps, GrowingVersions)
FEATURES = ("equal", "unequal", "two_failures", "durable", "skewed", "all")
FAULTS = ("dies", "returns_empty", "replaced_twice")
OUTPUT_STREAMS = ("reduced", "model", "result")
INPUT_STREAMS = ("snapshot", "input", "mesh")


def draw_layout(generator, feature):
    def has_feature(name):
        return feature == name or (feature == "all" and generator.random() < 0.6)

    failure_count = 2 if has_feature("two_failures") else 1
    rack_count = 2 * failure_count + generator.choice([1, 1, 2, 3, 6])
    layout = Layout([generator.choice([1, 2])] * rack_count, failure_count, [1] * rack_count)
    if has_feature("unequal"):
        layout.rack_sizes = [generator.randint(1, 4) for _ in range(rack_count)]
    if has_feature("durable"):
        layout.disk_shares = [generator.choice([0.5, 0.75, 1]) for _ in range(rack_count)]
        choices = [OUTPUT_STREAMS, INPUT_STREAMS, OUTPUT_STREAMS + INPUT_STREAMS]
        layout.durable_streams = generator.choice(choices)
    layout.is_placement_skewed = has_feature("skewed")
    return layout


def run_until_idle(space, workload, is_stalled, max_round_count=None):
    is_exhaustive = False
    for _ in itertools.islice(itertools.count(), max_round_count):
        count = workload.run_round(is_stalled, is_exhaustive)
        count += space.repair_versions(max_count=3, may_relocate=is_exhaustive)
        if is_exhaustive and not count and not space.rebalance_replicas():
            return
        is_exhaustive = not count
        if is_exhaustive:
            space.refresh_totals()


def run_trial(space_type, workload_type, feature, fault, seed):
    """Return whether the workload has finished, and whether each repair did in the full space."""
    generator = random.Random(seed)
    layout = draw_layout(generator, feature)
    space = space_type(layout, seed)
    workload = workload_type(space, generator)
    run_until_idle(space, workload, is_stalled=True)
    is_repaired = True
    for _ in range({None: 0, "replaced_twice": 2}.get(fault, 1)):
        racks = generator.sample(range(len(layout.rack_sizes)), layout.tolerated_failures)
        space.kill_racks(racks)
        if fault == "returns_empty":  # Waiting puts race the repair for the new nodes.
            run_until_idle(space, workload, is_stalled=True, max_round_count=2)
            space.add_racks(racks, keeps_names=True)
        run_until_idle(space, workload, is_stalled=True)
        if not (is_repaired := not space.damaged_versions):
            break
        if fault == "replaced_twice":
            space.add_racks(racks, keeps_names=False)
            run_until_idle(space, workload, is_stalled=True)
    run_until_idle(space, workload, is_stalled=False)
    return workload.is_finished(), is_repaired


def count_failures(space_type, workload_type, feature, seed_count):
    counts = collections.Counter(stall_without_fault=0, stall_by_fault=0, unrepaired=0)
    for seed in range(seed_count):
        is_finished, _ = run_trial(space_type, workload_type, feature, None, seed)
        counts["stall_without_fault"] += not is_finished
        for fault in FAULTS:
            survives_fault, is_repaired = run_trial(space_type, workload_type, feature, fault, seed)
            counts["stall_by_fault"] += is_finished and not survives_fault
            counts["unrepaired"] += not is_repaired
    return counts


def main(seed_count, process_count):
    cases = list(itertools.product([HoldingsSpace, TotalsSpace], WORKLOAD_TYPES, FEATURES))
    with multiprocessing.Pool(process_count) as pool:
        results = pool.starmap(count_failures, [(*case, seed_count) for case in cases], chunksize=1)
    for (space_type, workload_type, feature), counts in zip(cases, results, strict=True):
        print(f"{space_type.__name__:14}{workload_type.__name__:16}{feature:13}", dict(counts))


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
