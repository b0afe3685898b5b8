"""A zip that has the batches as several arguments drops an incomplete group of them."""

import pytest
from test_batches_of_kept_zips import PRELUDE

from clients_helpers import put_samples, run_torch_script

COMMIT_EACH_STEP = """
for batch in {groups}:
    batch = torch.cat(batch)
    train_batch(batch)
"""
COMMIT_AFTER_THE_LOOP = """
for batch in {groups}:
    batch = torch.cat(batch)
    trained_steps.extend(batch.tolist())
"""
GROUPS_OF_FOUR = "zip(*[batches] * 4)"

# Each script, and how many of 11 samples it trains.
CASES = {
    "commit_each_step": (COMMIT_EACH_STEP.format(groups=GROUPS_OF_FOUR), 8),
    "commit_after_the_loop": (COMMIT_AFTER_THE_LOOP.format(groups=GROUPS_OF_FOUR), 8),
    "complete_group": (COMMIT_AFTER_THE_LOOP.format(groups="zip(*[batches] * 11)"), 11),
    "two_wrappers": (COMMIT_EACH_STEP.format(groups="zip(map(torch.clone, batches), batches)"), 10),
    "islice": (COMMIT_EACH_STEP.format(groups="zip(*[itertools.islice(batches, 7)] * 4)"), 4),
    "chain": (COMMIT_EACH_STEP.format(groups="zip(*[itertools.chain(batches)] * 4)"), 8),
    "filter": (COMMIT_EACH_STEP.format(groups="zip(*[filter(len, batches)] * 4)"), 8),
    "next_loop": (
        COMMIT_EACH_STEP.format(groups="zip(*[itertools.islice(batches, 7)] * 4)")
        + COMMIT_EACH_STEP.format(groups="zip(batches)"),
        11,
    ),
    "next_iteration": (
        COMMIT_AFTER_THE_LOOP.format(groups=GROUPS_OF_FOUR)
        + COMMIT_EACH_STEP.format(groups="zip(dataset.load_batches(1))"),
        11,
    ),
    "unused_zip": (
        f"groups = {GROUPS_OF_FOUR}" + COMMIT_EACH_STEP.format(groups="zip(batches)"),
        11,
    ),
    "later_argument_ends": (
        """
for *batch, _ in zip(batches, batches, generate_rates()):
    batch = torch.cat(batch)
    train_batch(batch)
""",
        6,
    ),
    "outer_argument_ends": (
        """
for batch, _ in zip(zip(*[batches] * 2), generate_rates()):
    batch = torch.cat(batch)
    train_batch(batch)
""",
        6,
    ),
    "inner_argument_ends": (
        """
for batch in zip(*[zip(enumerate(batches), range(7))] * 4):
    batch = torch.cat([item for (_, item), _ in batch])
    train_batch(batch)
""",
        4,
    ),
    "argument_without_iter": (
        """
class Rates:
    def __init__(self):
        self.rates = generate_rates()

    def __next__(self):
        return next(self.rates)

class Schedule:
    def __iter__(self):
        return Rates()

for _ in range(2):
    for batch, _ in zip(batches, Schedule()):
        train_batch(batch)
""",
        6,
    ),
}


def check_retired_samples(shared_cluster, stream, loops, expected_count):
    client = shared_cluster.connect()
    put_samples(client, stream, 11)
    client.close_stream(stream)
    script = PRELUDE + loops + "dataset.commit()\nprint(json.dumps(trained_steps))"
    trained_steps = run_torch_script(shared_cluster, script, stream=stream)
    ranges = client.list_unacknowledged(f"{stream}/*", "training").ranges
    retired_steps = set(range(1, 12)).difference(*(versions for _, versions in ranges))
    assert sorted(retired_steps) == sorted(trained_steps)
    assert len(trained_steps) == expected_count


@pytest.mark.parametrize("case", CASES)
def test_exactly_the_trained_samples_retire(shared_cluster, stream, case):
    check_retired_samples(shared_cluster, stream, *CASES[case])


def test_samples_of_flattened_batches_are_not_counted_as_batches(shared_cluster, stream):
    loops = """
batches = dataset.load_batches(5)
for samples in zip(*[itertools.chain.from_iterable(batches)] * 5):
    samples = torch.hstack(samples)
    trained_steps.extend(samples.tolist())
"""
    check_retired_samples(shared_cluster, stream, loops, 10)


@pytest.mark.xfail(reason="other items of the chain shift the groups")
def test_groups_of_a_chain_with_other_items(shared_cluster, stream):
    groups = "zip(*[itertools.chain([torch.empty(0, dtype=int)] * 3, batches)] * 5)"
    loops = COMMIT_AFTER_THE_LOOP.format(groups=groups)
    check_retired_samples(shared_cluster, stream, loops, 7)


@pytest.mark.xfail(reason="a flattened batch can have any number of items")
def test_groups_of_flattened_batches(shared_cluster, stream):
    groups = "zip(*[itertools.chain.from_iterable(zip(batches))] * 4)"
    check_retired_samples(shared_cluster, stream, COMMIT_AFTER_THE_LOOP.format(groups=groups), 8)


@pytest.mark.xfail(reason="nothing shows that a kept zip with a generator has ended")
def test_groups_of_a_zip_that_is_entered_again(shared_cluster, stream):
    loops = """
groups = zip(zip(*[map(torch.clone, batches)] * 2), generate_rates())
for _ in range(2):
    for batch, _ in groups:
        batch = torch.cat(batch)
        train_batch(batch)
"""
    check_retired_samples(shared_cluster, stream, loops, 6)
