"""The holes of pack files take no capacity while a restarted node scans a slow disk."""

from disk_faults import build_slow_disk_library
from harness import capture_error

PAYLOAD = bytes(100_000)
RETAINED_COUNT = 150


def put_after_restart(start_cluster, retired_count_per_survivor):
    cluster = start_cluster(1, tolerated_failures=0, ram="16MB", disk="64MB")
    client = cluster.connect()
    client.create_stream("retained", durability="disk")
    client.create_stream("latest", durability="disk", keep_last=50)
    for _ in range(RETAINED_COUNT):
        client.put_async("retained/0", PAYLOAD)
        for _ in range(retired_count_per_survivor):
            client.put_async("latest/0", PAYLOAD)
    for _ in range(50):
        client.put_async("latest/0", PAYLOAD)
    client.flush()
    (node,) = cluster.nodes
    node.terminate()
    library = build_slow_disk_library(cluster.directory)
    node.command_prefix = ["env", f"LD_PRELOAD={library}", "SPILL_READ_RATE=20"]
    node.start()
    return capture_error(client.put, "latest/0", PAYLOAD, timeout=4)


def test_put_succeeds_after_a_restart_with_sparse_packs(start_cluster):
    assert put_after_restart(start_cluster, retired_count_per_survivor=40) is None
