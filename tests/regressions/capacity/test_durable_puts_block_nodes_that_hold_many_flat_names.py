"""Beside many names without a slash, a burst of durable puts blocks every node for many seconds.

Trigger: plain use. The space holds objects such as "task-123", each of which is its own stream, and
a client puts to a stream with durability="disk". Each such put takes 14 ms of a node's event loop
for each 100,000 of these names. Once a burst blocks a node for 4 s, the client repeats it on the
next node. All puts then end with an unknown outcome, and `rostrum status` gets no reply.

Cause: ReplicaAdmission::SumDurableHoldings (src/store/replica_admission.cc) visits every stream of
the node, twice for each durable replica. IsAdmittedAmongStreams bounds the same loop at 4,096.
"""

import pytest

from storage_loads import put_batch

NAME_COUNT = 250_000
BATCH_SIZE = 250
MAX_CPU_SECONDS = 2  # The burst needs about 0.05 s.


def get_cpu_seconds(cluster):
    return sum(entry["cpu_seconds"] for entry in cluster.get_usage()["nodes"])


def check_cost_of_durable_puts(start_cluster, prefix):
    cluster = start_cluster(3, rack_count=3, ram="128MiB", disk="512MiB")
    client = cluster.connect("n0")
    client.create_stream("model", durability="disk")
    for start in range(0, NAME_COUNT, BATCH_SIZE):
        names = [f"{prefix}{index}" for index in range(start, start + BATCH_SIZE)]
        assert put_batch(client, names, bytes(8), timeout=60)[1] == []

    start_seconds = get_cpu_seconds(cluster)
    names = [f"model/{index}" for index in range(BATCH_SIZE)]
    _, errors = put_batch(client, names, bytes(100), timeout=30)
    assert not errors, f"{len(errors)} puts failed without a fault, such as: {errors[0]!r}"
    cpu_seconds = get_cpu_seconds(cluster) - start_seconds
    assert cpu_seconds < MAX_CPU_SECONDS, (
        f"{BATCH_SIZE} durable puts of 100 bytes took {cpu_seconds:.1f} s of the nodes' CPU time"
    )


@pytest.mark.xfail(strict=False)
def test_durable_puts_are_cheap_beside_names_without_a_slash(start_cluster):
    check_cost_of_durable_puts(start_cluster, prefix="task-")
