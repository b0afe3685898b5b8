"""Under DDP, the epochs after the end of a stream return, however each rank wraps the iterator."""

import pytest

from clients_helpers import put_samples, run_torch_ranks


@pytest.mark.xfail(reason="only the rank that renews its wrapper begins again", strict=True)
def test_ranks_end_together(shared_cluster, stream):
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
    for batch in islice(progress_bar if arguments["rank"] == 0 else tqdm(batches), 2):
        steps += batch.tolist()
        dataset.commit()
    torch.distributed.barrier()
print(json.dumps(steps), flush=True)
os._exit(0)
"""
    client = shared_cluster.connect()
    put_samples(client, stream, 10)
    client.close_stream(stream)
    steps = run_torch_ranks(shared_cluster, script, 2, stream=stream)
    assert steps == [[1, 3, 5, 7, 9], [2, 4, 6, 8, 10]]
