"""Under DDP, the ranks' epochs stay in step, however each rank wraps its batches."""

from torch_programs import run_torch_ranks

SCRIPT = """
from itertools import islice, product

class ProgressBar:  # Like tqdm.
    def __init__(self, iterable):
        self.iterable = iterable

    def __iter__(self):
        yield from self.iterable

def put_steps(stream, steps):
    if arguments["rank"] == 0:
        client.reopen_stream(stream)
        for step in steps:
            client.put(f"{stream}/0", b"", step=step)
        client.close_stream(stream)
    torch.distributed.barrier()

def train_epochs(dataset, get_batches, epoch_length):
    steps = []
    for epoch in range(5):
        for batch_id, batch in islice(get_batches(), epoch_length):
            steps += batch.tolist()
            dataset.commit([batch_id])
        torch.distributed.barrier()
    return steps

WRAPPERS = {
    "none": lambda batches: batches,
    "progress_bar": ProgressBar,
    "generator": lambda batches: iter(ProgressBar(batches)),
}
results = []
for wrapper, epoch_length in product(WRAPPERS, [2, None]):
    stream = f"{wrapper}{epoch_length}"
    client.create_stream(stream, until_consumed=["training"])
    put_steps(stream, range(1, 11))
    dataset = StreamDataset(client, f"{stream}/*", "training", get_step)
    batches = dataset.load_batches(1)
    kept_wrapper = WRAPPERS[wrapper](batches)
    get_batches = lambda: kept_wrapper if arguments["rank"] == 0 else ProgressBar(batches)
    steps = train_epochs(dataset, get_batches, epoch_length)
    if wrapper != "generator":
        put_steps(stream, [11, 12])
        assert train_epochs(dataset, get_batches, epoch_length) == [11 + arguments["rank"]]
    results.append(steps)
print(json.dumps(results), flush=True)
os._exit(0)
"""


def test_ranks_end_together_and_continue_in_a_reopened_stream(shared_cluster):
    results = run_torch_ranks(shared_cluster, SCRIPT, 2)
    assert results == [[[1, 3, 5, 7, 9]] * 6, [[2, 4, 6, 8, 10]] * 6]
