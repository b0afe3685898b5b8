"""StreamDataset with lost, retired and rolled-back samples, on one rank and on several."""

import pytest

import rostrum
from torch_programs import put_samples, run_torch_ranks, run_torch_script

RESUME_HOLDER = """
def resume_holder(version):
    os.kill(arguments["holder_pid"], signal.SIGCONT)
    while True:
        try:
            return client.get("data/0", version)
        except (rostrum.LostError, rostrum.UnavailableError):
            time.sleep(0.1)
"""


def run_two_ranks(cluster, script, **arguments):
    # Gloo's threads can abort an interpreter that finalizes right after a collective.
    return run_torch_ranks(cluster, script + "sys.stdout.flush()\nos._exit(0)", 2, **arguments)


def start_with_lost_sample(start_cluster, lost_step):
    """Put the steps 1 to 8, and pause the only holder of one. Return the cluster and that node."""
    cluster = start_cluster(5)
    client = cluster.connect("n0")
    client.create_stream("data", until_consumed=["training"], tolerated_failures=0)
    for step in range(1, 9):
        producer = cluster.get_node("n4" if step == lost_step else "n0")
        assert cluster.get_holders(producer.connect().put("data/0", b"x", step=step)) == [producer]
    client.close_stream("data")
    holder = cluster.get_node("n4")
    holder.freeze()
    with pytest.raises(rostrum.LostError):
        client.get("data/0", lost_step)
    return cluster, holder


def test_commit_keeps_a_skipped_version_that_has_returned(start_cluster):
    script = """
dataset = StreamDataset(client, "data/*", "training", get_step, skip_lost=True)
steps, batch_ids = [], []
for batch_id, batch in dataset.load_batches(2):
    steps += batch.tolist()
    batch_ids.append(batch_id)
resume_holder(3)
dataset.commit(batch_ids)
print(json.dumps(steps))
"""
    cluster, holder = start_with_lost_sample(start_cluster, 3)
    steps = run_torch_script(cluster, RESUME_HOLDER + script, holder_pid=holder.pid)
    assert steps == [1, 2, 4, 5, 6, 7, 8]
    assert cluster.connect("n0").get("data/0", 3).step == 3


def test_ranks_raise_together_and_continue_after_an_error(start_cluster):
    script = """
batches = iter(StreamDataset(client, "data/*", "training", get_step).load_batches(1))
steps = []
while True:
    try:
        for _, batch in batches:
            steps += batch.tolist()
        break
    except rostrum.LostError:
        steps.append("error")
        resume_holder(3)
print(json.dumps(steps))
"""
    cluster, holder = start_with_lost_sample(start_cluster, 3)
    ranks = run_two_ranks(cluster, RESUME_HOLDER + script, holder_pid=holder.pid)
    assert ranks == [[1, "error", 3, 5, 7], [2, "error", 4, 6, 8]]


def test_ranks_skip_a_lost_first_batch(start_cluster):
    script = """
dataset = StreamDataset(client, "data/*", "training", get_step, skip_lost=True)
print(json.dumps([int(batch) for _, batch in dataset.load_batches(1)]))
"""
    cluster, _ = start_with_lost_sample(start_cluster, 1)
    assert sorted(run_two_ranks(cluster, script)) == [[2, 4, 6], [3, 5, 7]]


def test_retired_sample_makes_no_rank_repeat_a_batch(shared_cluster, stream):
    script = """
name = arguments["stream"] + "/0"
steps = []
for _, batch in StreamDataset(client, name, "training", get_step).load_batches(1, idle_timeout=0):
    steps += batch.tolist()
    client.retire(name, 3)
print(json.dumps(steps))
"""
    put_samples(shared_cluster.connect(), stream, 9)
    first, second = run_two_ranks(shared_cluster, script, stream=stream)
    assert len(first) == len(second)
    assert sorted(first + second) == [1, 2, 4, 5, 6, 7, 8, 9]


def test_ranks_end_together_if_a_rollback_leaves_no_sample(shared_cluster, stream):
    script = """
name = arguments["stream"] + "/0"
steps = []
for _, batch in StreamDataset(client, name, "training", get_step).load_batches(1, idle_timeout=0):
    steps += batch.tolist()
    torch.distributed.barrier()
    if steps == [1, 3]:
        client.retire_after_step(name, 0)
    torch.distributed.barrier()
print(json.dumps(steps))
"""
    put_samples(shared_cluster.connect(), stream, 20)
    assert run_two_ranks(shared_cluster, script, stream=stream) == [[1, 3], [2, 4]]


def test_commit_works_after_the_main_thread_has_returned(shared_cluster, stream):
    script = """
import threading

def train_model():
    threading.main_thread().join()
    for batch_id, _ in dataset.load_batches(2, idle_timeout=0):
        dataset.commit([batch_id])

dataset = StreamDataset(client, arguments["stream"] + "/*", "training")
threading.Thread(target=train_model).start()
print("null")
"""
    client = shared_cluster.connect()
    put_samples(client, stream, 4)
    run_torch_script(shared_cluster, script, stream=stream)
    assert client.list_unacknowledged(f"{stream}/*", "training").ranges == []


def test_prefetching_thread_does_not_disturb_the_collectives_of_the_model(shared_cluster, stream):
    script = """
import concurrent.futures

batches = StreamDataset(client, arguments["stream"] + "/*", "training", get_step).load_batches(1)
sums = []
with concurrent.futures.ThreadPoolExecutor(1) as pool:
    for _, batch in pool.map(next, [iter(batches)] * 70):
        torch.distributed.all_reduce(batch)
        sums += batch.tolist()
print(json.dumps(sums))
"""
    put_samples(shared_cluster.connect(), stream, 140)
    assert run_two_ranks(shared_cluster, script, stream=stream) == [list(range(3, 280, 4))] * 2


def test_drop_last_fills_the_batch_of_a_retired_sample_again(shared_cluster, stream):
    script = """
name = arguments["stream"] + "/0"
dataset = StreamDataset(client, name, "training", get_step)
batches = []
for _, batch in dataset.load_batches(2, idle_timeout=0, drop_last=True):
    batches.append(batch.tolist())
    client.retire(name, 7)
print(json.dumps(batches))
"""
    put_samples(shared_cluster.connect(), stream, 14)
    first, second = run_two_ranks(shared_cluster, script, stream=stream)
    assert [len(batch) for batch in first + second] == [2] * 6
    assert sorted(step for batch in first + second for step in batch) == [
        *range(1, 7),
        *range(8, 14),
    ]


def test_next_epoch_has_the_uncommitted_batches_of_every_rank(shared_cluster, stream):
    script = """
dataset = StreamDataset(client, arguments["stream"] + "/*", "training", get_step)
batches = dataset.load_batches(1)
first_epoch = list(batches)
dataset.commit(batch_id for batch_id, batch in first_epoch if int(batch) not in (1, 3, 5, 8))
print(json.dumps([[int(batch) for _, batch in batches] for _ in range(2)]))
"""
    client = shared_cluster.connect()
    put_samples(client, stream, 10)
    client.close_stream(stream)
    first, second = run_two_ranks(shared_cluster, script, stream=stream)
    assert [sorted(first[epoch] + second[epoch]) for epoch in range(2)] == [[1, 3, 5, 8]] * 2


def test_ranks_share_a_version_dataset_and_its_errors(start_cluster):
    script = """
from torch.utils.data import DataLoader, DistributedSampler

def select_version(info):
    assert arguments["rank"] == 0 and info.step < 100
    return info.step != 5

def read_epoch():
    return torch.cat(list(DataLoader(dataset, 2, sampler=DistributedSampler(dataset)))).tolist()

dataset = VersionDataset(client, "data/*", get_step, where=select_version)
dataset.refresh(torch.distributed.group.WORLD)
results = []
try:
    dataset[2]
except rostrum.LostError as error:
    results.append('version 3 of "data/0"' in str(error))
torch.distributed.barrier()
resume_holder(3)
if arguments["rank"] == 0:
    client.reopen_stream("data")
    client.put("data/0", b"", step=9)
dataset.refresh()
if arguments["rank"] == 0:
    client.put("data/0", b"", step=100)
try:
    dataset.refresh()
except (AssertionError, rostrum.Error):
    results.append(read_epoch())
print(json.dumps(results))
"""
    cluster, holder = start_with_lost_sample(start_cluster, 3)
    first, second = run_two_ranks(cluster, RESUME_HOLDER + script, holder_pid=holder.pid)
    assert first[0] and second[0]
    assert sorted(first[1] + second[1]) == [1, 2, 3, 4, 6, 7, 8, 9]
