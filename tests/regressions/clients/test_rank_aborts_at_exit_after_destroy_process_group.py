"""A rank that calls `destroy_process_group()` after its loop sometimes aborts at its exit.

Trigger: no fault. The DDP loop ends, and the program calls `destroy_process_group()`, as PyTorch
asks, and exits. It is a race, seen with PyTorch 1.13 in about 1% of the ranks on busy cores.

Cause: `_duplicate_group`'s cache and RankGroup (python/rostrum/_rank_group.py) keep the private
group alive, so `destroy_process_group` does not join its Gloo threads. The exit handler that waits
for those threads, `_wait_for_collective_threads`, then does nothing, because torch.distributed is
no longer initialized.
"""

import collections
import concurrent.futures
import os

import pytest

from torch_programs import run_torch_script

SCRIPT = """
    RANK_COUNT = 3

    def run_rank(rank, stream):
        global dataset
        rendezvous = f"file://{arguments['directory']}/{stream}"
        torch.distributed.init_process_group("gloo", rendezvous, rank=rank, world_size=RANK_COUNT)
        if arguments["uses_dataset"]:
            dataset = StreamDataset(client, f"{stream}/*", "training", get_step)
            for batch_id, _ in dataset.load_batches(1):
                dataset.commit([batch_id])
        else:
            torch.distributed.all_gather_object([None] * RANK_COUNT, 1)
            torch.distributed.broadcast_object_list([1], 0)
        if arguments["destroys_group"]:
            torch.distributed.destroy_process_group()

    os.sched_setaffinity(0, [arguments["core"]])
    os.dup2(os.open(os.devnull, os.O_WRONLY), 2)
    deadline, exit_codes = time.monotonic() + arguments["duration"], []
    while time.monotonic() < deadline and not any(exit_codes):
        stream = f"job_{os.urandom(8).hex()}"
        for step in range(RANK_COUNT):
            client.put(f"{stream}/0", b"sample", step=step)
        client.close_stream(stream)
        process_ids = []
        for rank in range(RANK_COUNT):
            process_ids.append(os.fork())
            if process_ids[-1] == 0:
                run_rank(rank, stream)
                sys.exit()
        exit_codes += [os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]) for pid in process_ids]
    print(json.dumps(exit_codes))
"""


def check_exit_codes(cluster, **arguments):
    def run_jobs(core):
        directory = str(cluster.directory)
        return run_torch_script(cluster, SCRIPT, core=core, directory=directory, **arguments)

    with concurrent.futures.ThreadPoolExecutor(4) as pool:
        results = pool.map(run_jobs, sorted(os.sched_getaffinity(0))[:4])
        counts = collections.Counter(code for exit_codes in results for code in exit_codes)
    print(f"ranks by exit code: {counts}")
    assert set(counts) == {0}, f"ranks by exit code: {counts}"


@pytest.mark.xfail(strict=False)
def test_ranks_exit_normally(shared_cluster):
    check_exit_codes(shared_cluster, uses_dataset=True, destroys_group=True, duration=60)
