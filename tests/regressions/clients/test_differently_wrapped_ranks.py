"""Under DDP, the epochs after the end of a stream return, however each rank wraps the iterator."""

import pytest

from clients_helpers import put_samples, run_torch_ranks


@pytest.mark.parametrize(
    "epoch_length",
    [
        2,
        pytest.param(
            None,
            marks=pytest.mark.xfail(reason="the ranks' calls are equal until the end", strict=True),
        ),
    ],
)
def test_ranks_end_together(shared_cluster, stream, epoch_length):
    script = """
from itertools import islice
signal.alarm(10)

def tqdm(iterable):
    for item in iterable:
        yield item

dataset = StreamDataset(client, arguments["stream"] + "/*", "training", get_step)
batches = dataset.load_batches(1)
progress_bar = tqdm(batches)
steps = []
for epoch in range(5):
    wrapper = progress_bar if arguments["rank"] == 0 else tqdm(batches)
    for batch in islice(wrapper, arguments["epoch_length"]):
        steps += batch.tolist()
        dataset.commit()
    torch.distributed.barrier()
print(json.dumps(steps), flush=True)
os._exit(0)
"""
    client = shared_cluster.connect()
    put_samples(client, stream, 10)
    client.close_stream(stream)
    steps = run_torch_ranks(shared_cluster, script, 2, stream=stream, epoch_length=epoch_length)
    assert steps == [[1, 3, 5, 7, 9], [2, 4, 6, 8, 10]]
