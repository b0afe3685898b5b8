"""A rank's exit waits for the threads of the dataset's group, which outlive the default group.

Without that wait, about one rank in a hundred aborts.
"""

import concurrent.futures
import os

import pytest

from torch_programs import run_torch_ranks, run_torch_script

SCRIPT = """
    import atexit

    def report_exit_delay():
        print(json.dumps(time.monotonic() - end_time), flush=True)
        os._exit(0)

    atexit.register(report_exit_delay)  # It runs after those that are registered later.
    dataset = StreamDataset(client, arguments["stream"] + "/*", "training")
    list(dataset.load_batches(idle_timeout=0))
    torch.distributed.destroy_process_group()
    end_time = time.monotonic()
"""

REPEATED_JOBS_SCRIPT = """
    RANK_COUNT = 3

    def run_rank(rank, stream):
        global dataset
        rendezvous = f"file://{arguments['directory']}/{stream}"
        torch.distributed.init_process_group("gloo", rendezvous, rank=rank, world_size=RANK_COUNT)
        dataset = StreamDataset(client, f"{stream}/*", "training", get_step)
        for batch_id, _ in dataset.load_batches(1):
            dataset.commit([batch_id])
        torch.distributed.destroy_process_group()

    os.sched_setaffinity(0, [arguments["core"]])
    os.dup2(os.open(os.devnull, os.O_WRONLY), 2)
    deadline, exit_codes = time.monotonic() + 60, []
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


def test_exit_waits_after_destroy_process_group(shared_cluster, stream):
    assert min(run_torch_ranks(shared_cluster, SCRIPT, 2, stream=stream)) >= 0.1


@pytest.mark.large
def test_ranks_on_busy_cores_exit_normally(shared_cluster):
    def run_jobs(core):
        options = {"core": core, "directory": str(shared_cluster.directory)}
        return run_torch_script(shared_cluster, REPEATED_JOBS_SCRIPT, **options)

    with concurrent.futures.ThreadPoolExecutor(4) as pool:
        results = pool.map(run_jobs, sorted(os.sched_getaffinity(0))[:4])
        assert {code for exit_codes in results for code in exit_codes} == {0}
