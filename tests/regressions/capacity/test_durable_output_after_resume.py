"""A resumed full space drains although its flush exceeded --disk and the output is durable."""

from payloads import KIB, MIB, put_payload, put_until_backpressure
from restarts import resume_until_protected as resume_space
from restarts import stop_space


def test_durable_output_drains_a_resumed_full_space(start_cluster):
    cluster = start_cluster(3, ram="64MiB", disk="64MiB")
    client = cluster.connect("n0")
    client.create_stream("input", until_consumed=["analysis"], tolerated_failures=0)
    client.create_stream("output", keep_last=1, durability="disk")
    infos, _ = put_until_backpressure(client, "input/0", MIB)
    stop_space(cluster)
    resume_space(cluster)
    client = cluster.connect("n0")
    infos += put_until_backpressure(client, "input/0", MIB, timeout=5)[0]

    for info in infos:
        put_payload(client, "output/0", info.step, 100 * KIB, timeout=60)
        client.ack(info.name, info.version, group="analysis")
