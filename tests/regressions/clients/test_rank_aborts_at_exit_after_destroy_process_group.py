"""A rank's exit waits for the threads of the dataset's group, which outlive the default group.

Without that wait, about one rank in a hundred aborts.
"""

from torch_programs import run_torch_ranks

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


def test_exit_waits_after_destroy_process_group(shared_cluster, stream):
    assert min(run_torch_ranks(shared_cluster, SCRIPT, 2, stream=stream)) >= 0.1
