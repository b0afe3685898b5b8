"""A wrapped iterator of load_batches begins again in each epoch, also after one without a batch."""

import pytest

from clients_helpers import run_torch_script

SCRIPT = """
def tqdm(iterable):
    for item in iterable:
        yield item

dataset = StreamDataset(client, arguments["stream"] + "/*", "training", get_step)
batches = dataset.load_batches(1, idle_timeout=0.5)
steps = []
for new_steps in arguments["epochs"]:
    for step in new_steps:
        client.put(arguments["stream"] + "/0", b"x", step=step)
    for batch in tqdm(batches):
        steps += batch.tolist()
        dataset.commit()
print(json.dumps(steps))
"""


@pytest.mark.parametrize(
    "epochs",
    [[[1, 2], [], [3, 4]], [[], [1, 2], [3, 4]]],
    ids=["pause", "late_producer"],
)
def test_later_epochs_receive_samples(shared_cluster, stream, epochs):
    assert run_torch_script(shared_cluster, SCRIPT, stream=stream, epochs=epochs) == [1, 2, 3, 4]
