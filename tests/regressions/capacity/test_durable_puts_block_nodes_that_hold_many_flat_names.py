"""The cost of a durable put does not depend on the number of names without a slash."""

from storage_loads import put_batch

NAME_COUNT = 100_000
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


def test_durable_puts_are_cheap_beside_names_without_a_slash(start_cluster):
    check_cost_of_durable_puts(start_cluster, prefix="task-")
