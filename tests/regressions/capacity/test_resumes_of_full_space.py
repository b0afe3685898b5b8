"""A full space that is resumed again and again keeps the capacity for its repair."""

from payloads import KIB, put_until_backpressure
from restarts import resume_space, stop_space


def test_puts_stay_within_the_limit(start_cluster):
    cluster = start_cluster(3, ram="16MiB", disk="32MiB")
    cluster.connect().create_stream("task", until_consumed=["analysis"])
    for job in range(4):
        if job > 0:
            stop_space(cluster)
            resume_space(cluster)
        with cluster.connect("n0") as client:
            put_until_backpressure(client, f"task/{job}-{{}}", 128 * KIB)
    for node in cluster.get_status()["nodes"]:
        assert node["replica_bytes"] <= node["replica_limit_bytes"] * 16 / 15
