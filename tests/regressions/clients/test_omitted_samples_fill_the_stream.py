"""Samples that the transform omits do not keep the capacity for which the producer waits."""

import concurrent.futures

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
                client.put(f"{stream}/0", bytes(SAMPLE_BYTES), step=step)
        except rostrum.BackpressureError as caught:
            error = f"step {step}: {caught}"
        client.close_stream(stream)
        trained_steps = trainer.result()
    assert error is None, f"the trainer was idle, but the producer was refused at {error}"
    assert trained_steps == list(range(first_step, STEP_COUNT))


def test_omitted_samples_do_not_block_the_producer(shared_cluster, stream):
    check_pipeline(shared_cluster, stream, first_step=60)
