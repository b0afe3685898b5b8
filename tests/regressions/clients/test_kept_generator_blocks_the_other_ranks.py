"""Under DDP, a rank that keeps a generator around `load_batches` blocks the other ranks.

An `idle_timeout` ends the epoch, and with it the generator. In the next epoch that rank takes no
batch. Taking a batch is collective, so the ranks that wrap the batches anew wait for it.
"""

import pytest

from torch_programs import put_samples, run_torch_ranks

SCRIPT = """
import threading

def wrap_batches():
    yield from batches

def report_stall():
    print(json.dumps("blocked"), flush=True)
    time.sleep(3)  # The other rank reports before its peer's exit ends its collective call.
    os._exit(0)

dataset = StreamDataset(client, arguments["stream"] + "/*", "training", get_step)
batches = dataset.load_batches(1, idle_timeout=0.5)
kept_generator = wrap_batches()
for epoch in range(2):
    if epoch == 1:
        threading.Timer(8, report_stall).start()
    for batch_id, _ in kept_generator if arguments["rank"] == 0 else wrap_batches():
        dataset.commit([batch_id])
    torch.distributed.barrier()
print(json.dumps("finished"), flush=True)
os._exit(0)
"""


@pytest.mark.xfail(reason="taking a batch is collective", raises=AssertionError, strict=True)
def test_ranks_finish_beside_an_ended_generator(shared_cluster, stream):
    put_samples(shared_cluster.connect(), stream, 4)
    assert run_torch_ranks(shared_cluster, SCRIPT, 2, stream=stream) == ["finished"] * 2
