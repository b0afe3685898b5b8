"""Samples that the transform omits fill the stream, and the producer and the trainer both wait.

Trigger: no fault. The transform omits a run of consecutive samples, such as the equilibration
steps, that is larger than the stream's `max_bytes` (or than the space). For the same reason, the
omitted samples at the end of a closed stream never retire.

Cause: SampleTable.record_skipped_keys (python/rostrum/_sample_table.py) keeps the samples of an
empty batch until "any commit". StreamDataset._load_round yields no batch for them, so the loop
never calls `commit`, and stays blocked in `next` while the producer waits for their capacity.
"""

import concurrent.futures

import pytest

import rostrum
from torch_programs import run_torch_script

SAMPLE_BYTES = 100_000
STEP_COUNT = 80
MAX_SAMPLE_COUNT = 40

SCRIPT = """
    def omit_equilibration(version):
        return version.step if version.step >= arguments["first_step"] else None

    dataset = StreamDataset(client, arguments["stream"] + "/*", "training", omit_equilibration)
    batches = dataset.load_batches(4)
    client.put(arguments["stream"] + "_ready/0", b"")
    trained_steps = []
    for batch_id, batch in batches:
        trained_steps += batch.tolist()
        dataset.commit([batch_id])
    print(json.dumps(trained_steps))
"""


def check_pipeline(cluster, stream, first_step):
    client = cluster.connect()
    client.create_stream(
        stream, until_consumed=["training"], max_bytes=MAX_SAMPLE_COUNT * SAMPLE_BYTES
    )
    with concurrent.futures.ThreadPoolExecutor() as pool:
        trainer = pool.submit(
            run_torch_script, cluster, SCRIPT, stream=stream, first_step=first_step
        )
        client.get(f"{stream}_ready/0", wait=True)
        error = None
        try:
            for step in range(STEP_COUNT):
                client.put(f"{stream}/0", bytes(SAMPLE_BYTES), step=step, timeout=20)
        except rostrum.BackpressureError as caught:
            error = f"step {step}: {caught}"
        client.close_stream(stream)
        trained_steps = trainer.result()
    assert error is None, f"the trainer was idle, but the producer was refused at {error}"
    assert trained_steps == list(range(first_step, STEP_COUNT))


@pytest.mark.xfail(strict=False)
def test_omitted_samples_do_not_block_the_producer(shared_cluster, stream):
    check_pipeline(shared_cluster, stream, first_step=60)
