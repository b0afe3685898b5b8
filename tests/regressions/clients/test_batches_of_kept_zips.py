"""A batch that a zip drops is not acknowledged, although the program keeps that zip."""

import pytest

from clients_helpers import put_samples, run_torch_script

PRELUDE = """
dataset = StreamDataset(client, arguments["stream"] + "/*", "training", get_step)
batches = dataset.load_batches(1)
trained_steps = []

def train_batch(batch):
    trained_steps.extend(batch.tolist())
    dataset.commit()

def generate_rates():
    yield from [0.1] * 3
"""

SCRIPTS = {
    "outside_a_for_statement": """
for pairs in [zip(batches, range(3)) for _ in range(3)]:
    while pair := next(pairs, None):
        train_batch(pair[0])
""",
    "outside_a_for_statement_with_unknown_length": """
epochs = []
for _ in range(3):
    epochs.append(zip(batches, generate_rates()))
    while pair := next(epochs[-1], None):
        train_batch(pair[0])
""",
    "entered_again": """
pairs = zip(batches, range(3))
for _ in range(3):
    for batch, _ in pairs:
        train_batch(batch.clone())
        del batch
dataset.commit()
""",
    "new_references": """
wrapper, epochs = map(torch.clone, batches), []
for _ in range(3):
    pairs = zip(wrapper, range(3), range(10**30))
    for batch, _, _ in pairs:
        train_batch(batch)
    epochs += [pairs] * 3
""",
}


def check_only_trained_samples_retire(cluster, stream, script):
    client = cluster.connect()
    put_samples(client, stream, 16)
    script = PRELUDE + script + "print(json.dumps(trained_steps))"
    trained_steps = run_torch_script(cluster, script, stream=stream)
    ranges = client.list_unacknowledged(f"{stream}/*", "training").ranges
    retired_steps = set(range(1, 17)).difference(*(versions for _, versions in ranges))
    assert sorted(retired_steps) == sorted(trained_steps)


@pytest.mark.parametrize("case", SCRIPTS)
def test_only_trained_samples_retire(shared_cluster, stream, case):
    check_only_trained_samples_retire(shared_cluster, stream, SCRIPTS[case])


@pytest.mark.xfail(reason="the dataset sees the same calls as for a running loop", strict=True)
def test_zip_of_unknown_length_that_is_entered_again(shared_cluster, stream):
    script = SCRIPTS["entered_again"].replace(
        "zip(batches, range(3))", "zip(batches, generate_rates())"
    )
    check_only_trained_samples_retire(shared_cluster, stream, script)
