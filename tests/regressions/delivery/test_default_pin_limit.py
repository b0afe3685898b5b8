"""The default --max-pinned follows each stream's own replica count."""

from background import repeat_in_background


def test_checkpoint_with_the_default_pin_limit(start_cluster):
    cluster = start_cluster(ram="32MB", disk="147MB")
    clients = [node.connect() for node in cluster.nodes]
    training = clients[0]
    training.create_stream("snapshot", until_consumed=["analysis"], tolerated_failures=0)
    training.create_stream("model", keep_last=1)
    for rank, client in enumerate(clients):
        for _ in range(2600):  # In total, 156 MB of the usable 245 MB.
            client.put_async(f"snapshot/{rank}", bytes(20_000))
        client.flush()

    training.put("model", bytes(100_000))
    with repeat_in_background(lambda: training.put("model", bytes(100_000))):
        cluster.run_cli("checkpoint", cluster.directory / "checkpoint")
