"""Obsolete copies do not revive the names of a deleted stream after `recover`."""

import time

from operator_helpers import RECOVERY_OPTIONS


def test_deleted_names_stay_deleted(start_cluster):
    cluster = start_cluster(3, **RECOVERY_OPTIONS)
    survivor, voter, holder = cluster.nodes
    producer, client = holder.connect(), survivor.connect()
    for index in range(4):
        producer.put(f"samples/old{index}", bytes(100_000))
    holder.terminate()
    client.delete_stream("samples")
    client.create_stream("samples", until_consumed=["training"])
    time.sleep(3)
    voter.kill()
    assert "Recovered" in cluster.run_cli("recover", "--accept-loss", "--timeout=80s").stdout
    assert list(client.list("samples/*")) == []
    voter.start()
    holder.start()
    time.sleep(4)
    names = [info.name for info in client.list("samples/*")]
    backlog = client.list_unacknowledged("samples/*", group="training").ranges
    assert not names and not backlog, (names, backlog)
