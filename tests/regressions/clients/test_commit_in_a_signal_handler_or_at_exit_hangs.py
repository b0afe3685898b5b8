"""`StreamDataset.commit` returns in a signal handler, and while the interpreter exits."""

import textwrap

from torch_programs import run_torch_script

# The default action of SIGALRM ends a process that hangs.
PRELUDE = """
signal.alarm(100)
dataset = StreamDataset(client, arguments["stream"] + "/*", "training", get_step)
"""

GENERATOR_SCRIPT = """
    def generate_batches(dataset):
        batch_ids = []
        try:
            for batch_id, batch in dataset.load_batches(4):
                yield batch
                batch_ids.append(batch_id)
        finally:
            dataset.commit(batch_ids)
            next(iter(dataset.load_batches(4)))

    batches = generate_batches(dataset)
    for _ in range(5):
        next(batches)
    print("null", flush=True)
"""

# The timer stands for a preemption signal, which can arrive at any instruction.
HANDLER_SCRIPT = """
    import faulthandler

    faulthandler.dump_traceback_later(100, exit=True)
    batch_ids = []

    def commit_trained_batches(*_):
        dataset.commit(batch_ids[-1:])
        signal.setitimer(signal.ITIMER_REAL, 0.0002)

    signal.signal(signal.SIGALRM, commit_trained_batches)
    signal.setitimer(signal.ITIMER_REAL, 0.0002)
    for batch_id, batch in dataset.load_batches(32):
        batch_ids.append(batch_id)
        dataset.commit([batch_id])
    signal.signal(signal.SIGALRM, signal.SIG_IGN)
    print("null", flush=True)
"""


def count_remaining_samples(cluster, stream, script, sample_count):
    client = cluster.connect()
    client.create_stream(stream, until_consumed=["training"])
    for step in range(sample_count):
        client.put_async(f"{stream}/0", b"sample", step=step)
    client.close_stream(stream)
    run_torch_script(cluster, PRELUDE + textwrap.dedent(script), stream=stream)
    return len(list(client.list_versions(f"{stream}/*")))


def test_generator_commits_when_the_interpreter_closes_it(shared_cluster, stream):
    assert count_remaining_samples(shared_cluster, stream, GENERATOR_SCRIPT, 40) == 24


def test_signal_handler_commits_beside_the_loop(shared_cluster, stream):
    assert count_remaining_samples(shared_cluster, stream, HANDLER_SCRIPT, 16000) == 0
