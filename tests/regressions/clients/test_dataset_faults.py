"""StreamDataset with lost, retired and rolled-back samples, on one rank and on several."""

import pytest

import rostrum
from clients_helpers import put_samples, run_torch_ranks, run_torch_script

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
steps = []
for batch in dataset.load_batches(2):
    steps += batch.tolist()
resume_holder(3)
dataset.commit()
print(json.dumps(steps))
"""
    cluster, holder = start_with_lost_sample(start_cluster, 3)
    steps = run_torch_script(cluster, RESUME_HOLDER + script, holder_pid=holder.pid)
    assert steps == [1, 2, 4, 5, 6, 7, 8]
    assert cluster.connect("n0").get("data/0", 3).step == 3


def test_ranks_raise_together_and_continue_after_an_error(start_cluster):
    script = """
batches = StreamDataset(client, "data/*", "training", get_step).load_batches(1)
steps = []
while True:
    try:
        for batch in batches:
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
print(json.dumps([int(batch) for batch in dataset.load_batches(1)]))
"""
    cluster, _ = start_with_lost_sample(start_cluster, 1)
    assert sorted(run_two_ranks(cluster, script)) == [[2, 4, 6], [3, 5, 7]]


def test_retired_sample_makes_no_rank_repeat_a_batch(shared_cluster, stream):
    script = """
name = arguments["stream"] + "/0"
steps = []
for batch in StreamDataset(client, name, "training", get_step).load_batches(1, idle_timeout=0):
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
for batch in StreamDataset(client, name, "training", get_step).load_batches(1, idle_timeout=0):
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
    for batch in dataset.load_batches(2, idle_timeout=0):
        dataset.commit()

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
    for batch in pool.map(next, [batches] * 70):
        torch.distributed.all_reduce(batch)
        sums += batch.tolist()
print(json.dumps(sums))
"""
    put_samples(shared_cluster.connect(), stream, 140)
    assert run_two_ranks(shared_cluster, script, stream=stream) == [list(range(3, 280, 4))] * 2


RETAINED_ZIPS = {
    "shared_wrapper": "[zip(wrapper, range(3)) for _ in range(2)]",
    "no_wrapper": "[zip(batches, range(3)) for _ in range(2)]",
    "outer_wrapper": "[enumerate(zip(wrapper, range(3))) for _ in range(2)]",
    "exhausted_zip": "[zip(batches, range(6))] * 3",
}


@pytest.mark.parametrize("case", RETAINED_ZIPS)
def test_batch_that_a_retained_zip_drops_stays_unacknowledged(shared_cluster, stream, case):
    script = f"""
dataset = StreamDataset(client, arguments["stream"] + "/*", "training")
batches = dataset.load_batches(1)
wrapper = map(lambda batch: batch, batches)
for epoch in {RETAINED_ZIPS[case]}:
    for _ in epoch:
        dataset.commit()
    if {case == "exhausted_zip"}:
        dataset.commit()
print("null")
"""
    client = shared_cluster.connect()
    put_samples(client, stream, 10)
    run_torch_script(shared_cluster, script, stream=stream)
    ranges = client.list_unacknowledged(f"{stream}/*", "training").ranges
    assert sum(len(versions) for _, versions in ranges) == 4


FIT_LOOP = """
def run_epoch(self, batches, on_batch_end):
    iterator = iter(batches)
    next(iterator)
    progress = self.epoch_loop.batch_progress.current
    progress.ready -= 1  # The checkpoint was saved before its batch completed.
    for _ in range(3):
        next(iterator)
        progress.ready += 1
        on_batch_end(progress.ready - 1)
"""


@pytest.mark.parametrize(("first_index", "has_own_counter"), [(1, False), (5, False), (1, True)])
def test_batch_count_after_a_lightning_resume(shared_cluster, stream, first_index, has_own_counter):
    """FIT_LOOP stands in for Lightning's loop, which prefetches one batch."""
    script = f"""
from types import SimpleNamespace as Fields
module = dict(__name__="pytorch_lightning.loops.fit_loop")
exec({FIT_LOOP!r}, module)
loop = Fields(epoch_loop=Fields(batch_progress=Fields(current=Fields(ready={first_index + 1}))))
dataset = StreamDataset(client, arguments["stream"] + "/*", "training")
offset = {first_index * has_own_counter}
module["run_epoch"](loop, dataset.load_batches(1), lambda index: dataset.commit(index + 1 - offset))
print("null")
"""
    client = shared_cluster.connect()
    put_samples(client, stream, 10)
    run_torch_script(shared_cluster, script, stream=stream)
    [(_, versions)] = client.list_unacknowledged(f"{stream}/*", "training").ranges
    assert versions == range(4, 11)


def test_batch_count_of_a_lightning_validation_ignores_the_trained_batches(shared_cluster, stream):
    script = """
from types import SimpleNamespace as Fields
dataset = StreamDataset(client, arguments["stream"] + "/*", "training")
evaluation = dict(__name__="pytorch_lightning.loops.evaluation_loop", dataset=dataset)
exec('''
def run_validation():
    for index, _ in enumerate(dataset.load_batches(1)):
        dataset.commit(index + 1)
''', evaluation)
fit = dict(evaluation, __name__="pytorch_lightning.loops.fit_loop")
exec("def run_epoch(self): run_validation()", fit)
fit["run_epoch"](Fields(epoch_loop=Fields(batch_progress=Fields(current=Fields(ready=10)))))
print("null")
"""
    client = shared_cluster.connect()
    put_samples(client, stream, 6)
    client.close_stream(stream)
    run_torch_script(shared_cluster, script, stream=stream)
    assert client.list_unacknowledged(f"{stream}/*", "training").ranges == []


def test_new_reference_to_a_running_zip_repeats_no_batch(shared_cluster, stream):
    script = """
dataset = StreamDataset(client, arguments["stream"] + "/*", "training", get_step)
pairs = zip(enumerate(dataset.load_batches(1)), range(100))
steps, references = [], []
for (index, batch), _ in pairs:
    steps += batch.tolist()
    references.append(pairs)
    if index % 4 == 3:
        dataset.commit(batch_count=index + 1)
print(json.dumps(steps))
"""
    client = shared_cluster.connect()
    put_samples(client, stream, 12)
    client.close_stream(stream)
    assert run_torch_script(shared_cluster, script, stream=stream) == list(range(1, 13))


def test_only_one_rank_wraps_the_batches_of_each_epoch(shared_cluster, stream):
    script = """
from itertools import islice

def tqdm(iterable):
    for item in iterable:
        yield item

dataset = StreamDataset(client, arguments["stream"] + "/*", "training", get_step)
batches = dataset.load_batches(1)
steps = []
for epoch in range(3):
    for batch in islice(tqdm(batches) if arguments["rank"] == 0 else batches, 2):
        steps += batch.tolist()
        dataset.commit()
print(json.dumps(steps))
"""
    put_samples(shared_cluster.connect(), stream, 20)
    first, second = run_two_ranks(shared_cluster, script, stream=stream)
    assert (first, second) == ([1, 3, 5, 7, 9, 11], [2, 4, 6, 8, 10, 12])


@pytest.mark.parametrize("wrapper", ["tqdm(batches)", "progress_bar"])
def test_stream_ends_while_only_one_rank_wraps_the_batches(shared_cluster, stream, wrapper):
    script = f"""
from itertools import islice

def tqdm(iterable):
    for item in iterable:
        yield item

dataset = StreamDataset(client, arguments["stream"] + "/*", "training", get_step)
batches = dataset.load_batches(1)
progress_bar = tqdm(batches)
steps = []
for epoch in range(5):
    for batch in islice({wrapper} if arguments["rank"] == 0 else batches, 2):
        steps += batch.tolist()
        dataset.commit()
print(json.dumps(steps))
"""
    client = shared_cluster.connect()
    put_samples(client, stream, 10)
    client.close_stream(stream)
    first, second = run_two_ranks(shared_cluster, script, stream=stream)
    assert (first, second) == ([1, 3, 5, 7, 9], [2, 4, 6, 8, 10])
