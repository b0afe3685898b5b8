"""A partial checkpoint pins only the streams that it copies."""

import concurrent.futures

from background import repeat_in_background
from harness import wait_until


def test_checkpoint_while_an_omitted_stream_is_consumed(start_cluster):
    cluster = start_cluster(disk="500MB")
    client = cluster.connect()
    client.create_stream("snapshot", until_consumed=["analysis"])
    client.create_stream("reduced", until_consumed=["training"])
    client.create_stream("model", keep_last=1)
    for index in range(20_000):
        client.put_async(f"reduced/{index % 100}", b"sample")
    client.flush()
    snapshots = [client.put("snapshot/0", bytes(10_000_000)) for _ in range(20)]
    client.put("model", bytes(100_000))

    directory = cluster.directory / "checkpoint"
    with (
        repeat_in_background(lambda: client.put("model", bytes(100_000))),
        concurrent.futures.ThreadPoolExecutor(21) as pool,
    ):
        command = pool.submit(
            cluster.run_cli, "checkpoint", directory, "--stream", "reduced", "model"
        )
        wait_until(lambda: command.done() or any(directory.rglob("*pack*")), description="the cut")
        for info in snapshots:
            pool.submit(client.ack, info.name, info.version, "analysis")
        command.result()
