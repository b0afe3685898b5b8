"""StreamDataset reads one batch again without end if `collate_fn` returns None for it.

Trigger: no fault. The common collate function that filters out invalid samples, and returns None
if none remains.

Cause: BatchReader.__getitem__ (python/rostrum/_sample_reader.py) uses `batch is None` for "too few
samples". StreamDataset._load_round then finds no omitted key, returns all keys to the planner, and
gets the same batch in the next round. No later sample is trained, and the stream fills.
"""

import pytest

from torch_programs import put_samples, run_torch_script

SCRIPT = """
    trained_steps, collate_count = [], 0

    def collate_valid_samples(steps):
        global collate_count
        collate_count += 1
        valid_steps = [step for step in steps if step != arguments["invalid_step"]]
        return torch.tensor(valid_steps) if valid_steps else None

    def report_result(outcome):
        print(json.dumps([outcome, trained_steps, collate_count]), flush=True)
        os._exit(0)

    signal.signal(signal.SIGALRM, lambda *_: report_result("timeout"))
    signal.alarm(20)
    dataset = StreamDataset(client, arguments["stream"] + "/*", "training", get_step)
    try:
        for batch_id, batch in dataset.load_batches(
            1, collate_fn=collate_valid_samples, idle_timeout=1
        ):
            if batch is not None:
                trained_steps += batch.tolist()
            dataset.commit([batch_id])
    except (rostrum.Error, TypeError):
        report_result("error")
    report_result("end")
"""


def check_epoch_ends(cluster, stream, invalid_step):
    client = cluster.connect()
    put_samples(client, stream, 10)
    client.close_stream(stream)
    outcome, trained_steps, collate_count = run_torch_script(
        cluster, SCRIPT, stream=stream, invalid_step=invalid_step
    )
    assert outcome != "timeout", (
        f"the epoch over a closed stream of 10 samples had not ended after 20 s: it trained "
        f"{trained_steps}, and called collate_fn {collate_count} times"
    )


@pytest.mark.xfail(strict=False)
def test_epoch_ends_if_collate_returns_none(shared_cluster, stream):
    check_epoch_ends(shared_cluster, stream, invalid_step=3)
