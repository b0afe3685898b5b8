"""Versions that rely on lineage, in a space that refuses puts."""

import collections
import concurrent.futures
import contextlib
import hashlib
import itertools

import pytest

import rostrum
from backpressure import put_unless_full
from payloads import sum_node_field

MIB = 1 << 20


def expand_input(inputs, parameters):
    digest = hashlib.sha256(bytes(inputs[0].data[:32]) + b"%d" % parameters["index"]).digest()
    return digest * (parameters["size"] // len(digest))


def put_output(client, name, inputs, index, size=MIB, recipe="expand", timeout=None):
    """A `timeout` is for a put that fills the space. Without it, any refusal raises."""
    parameters = {"index": index, "size": size}
    lineage = rostrum.Lineage(
        recipe, [(item.name, item.version) for item in inputs], parameters, single_replica=True
    )
    data = expand_input(inputs, parameters)
    if timeout is None:
        return client.put(name, data, lineage=lineage)
    return put_unless_full(client, name, data, timeout, lineage=lineage)


def start_space(start_cluster, ram_mib=16, disk_mib=48):
    """Return a cluster, a client with a trusted worker on each node, and a retained input."""
    cluster = start_cluster(3, rack_count=3, ram=f"{ram_mib}MiB", disk=f"{disk_mib}MiB")
    clients = [node.connect() for node in cluster.nodes]
    for client in clients:
        client.register_recipe("expand", expand_input)
    clients[0].put("input", b"seed")
    source = clients[0].get("input")
    clients[0].create_stream("warmup", keep_last=1)
    cluster.wait_until(
        lambda: put_output(clients[0], "warmup", [source], 0, 32).protection == "lineage"
    )
    return cluster, clients, source


def fill_space(clients, source, streams, size):
    """Put a chain of `streams` for each client and step, and return the completed steps' infos."""
    steps = []
    with contextlib.suppress(rostrum.BackpressureError):
        while True:
            infos = []
            for rank, client in enumerate(clients):
                parent = source
                for stream in streams:
                    name = f"{stream}/{rank}"
                    infos.append(put_output(client, name, [parent], len(steps), size, timeout=5))
                    parent = client.get(name, copy=True)
            steps.append(infos)
    return steps


def fill_stream(client, name):
    """Put versions without lineage until one is refused."""
    with contextlib.suppress(rostrum.BackpressureError):
        while True:
            put_unless_full(client, name, bytes(MIB))


def kill_last_node(cluster):
    """Return once the node is dead and the regeneration count has stopped increasing."""
    cluster.nodes[2].kill()
    counts = collections.deque(maxlen=10)

    def is_settled(status):
        counts.append(status["recipes"].get("expand", {}).get("regenerations", 0))
        return counts.count(counts[-1]) == counts.maxlen

    cluster.nodes[2].wait_for_state("dead")
    cluster.wait_for_complete_status(is_settled, timeout=60)


@pytest.mark.parametrize("depth", [1, 3])
def test_versions_stay_readable_after_a_failure(start_cluster, depth):
    def read_version(info):
        assert clients[0].get(info.name, info.version, timeout=150).checksum == info.checksum

    cluster, clients, source = start_space(start_cluster)
    steps = fill_space(clients, source, [f"stage{index}" for index in range(depth)], MIB)
    kill_last_node(cluster)
    with concurrent.futures.ThreadPoolExecutor(len(steps)) as executor:
        list(executor.map(read_version, [infos[-1] for infos in steps]))
    assert cluster.get_status()["versions"]["lost"] == 0


def test_polling_stat_keeps_no_version_from_being_read(start_cluster):
    cluster, clients, source = start_space(start_cluster)
    infos = [step[-1] for step in fill_space(clients, source, ["output"], MIB)]
    kill_last_node(cluster)
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        reader = executor.submit(check_readable, clients[0], infos)
        while concurrent.futures.wait([reader], timeout=0.1).not_done:
            for info in infos:
                clients[1].stat(info.name, info.version)
        reader.result()


def fill_space_with_two_recipes(start_cluster, other_function):
    """Return a cluster, a client, and the infos of each name "RECIPE/RANK"."""
    cluster, clients, source = start_space(start_cluster)
    for client in clients:
        client.register_recipe("other", other_function)
    infos = collections.defaultdict(list)
    with contextlib.suppress(rostrum.BackpressureError):
        for recipe, rank in itertools.cycle(itertools.product(["expand", "other"], range(3))):
            name = f"{recipe}/{rank}"
            infos[name].append(put_output(clients[rank], name, [source], 0, MIB, recipe, timeout=5))
    for name, versions in infos.items():  # A slow shard makes a put take replicas.
        infos[name] = [info for info in versions if info.protection == "lineage"]
    return cluster, clients[0], infos


def check_readable(client, infos, **options):
    for info in infos:
        assert client.get(info.name, info.version, **options).checksum == info.checksum


def test_regenerated_outputs_of_two_recipes_keep_their_copies(start_cluster):
    def list_stored_versions(infos):
        return {info.version for info in infos if client.stat(info.name, info.version).replicas}

    cluster, client, infos = fill_space_with_two_recipes(start_cluster, expand_input)
    kill_last_node(cluster)
    check_readable(client, infos["expand/2"][:1] + infos["other/2"])
    stored_versions = list_stored_versions(infos["other/2"])
    assert stored_versions
    check_readable(client, infos["expand/2"])
    assert list_stored_versions(infos["other/2"]) >= stored_versions


def test_second_recipe_regenerates_after_the_first(start_cluster):
    is_failing = False

    def expand_unless_failing(inputs, parameters):
        assert not is_failing
        return expand_input(inputs, parameters)

    cluster, client, infos = fill_space_with_two_recipes(start_cluster, expand_unless_failing)
    cluster.nodes[2].kill()
    is_failing = True
    check_readable(client, infos["expand/2"])
    is_failing = False
    check_readable(client, infos["other/2"])


def test_consumer_drains_a_chain_after_a_failure(start_cluster):
    streams = ["first", "second"]
    cluster, clients, source = start_space(start_cluster)
    for stream in streams:
        clients[0].create_stream(stream, until_consumed=["training"])
    steps = fill_space(clients, source, streams, MIB // 2)
    kill_last_node(cluster)
    event_counts = collections.Counter()
    with clients[0].subscribe("second/*", group="training") as subscription:
        for version, infos in enumerate(steps, start=1):
            while event_counts[version] < len(clients):
                event = subscription.poll(60)
                assert event is not None and event.kind == "data"
                event_counts[event.version] += 1
            for info in infos:
                clients[0].ack(info.name, info.version, group="training")


def delete_shared_inputs(start_cluster, drains_spare_nodes=False):
    """With `drains_spare_nodes`, the outputs' second replicas fit only without the inputs."""
    cluster, clients, _ = start_space(start_cluster, 32, 32 if drains_spare_nodes else 96)
    spare_nodes = [cluster.add_node(disk="256MiB") for _ in range(3 * drains_spare_nodes)]
    producers = [node.connect() for node in spare_nodes] or clients
    names = [f"snapshot/{index}" for index in range(45)]
    for name, client in zip(names, itertools.cycle(producers)):
        client.put(name, bytes(MIB))
    inputs = [producers[0].get(name, copy=True) for name in names]
    infos = []
    with contextlib.suppress(rostrum.BackpressureError):
        while not drains_spare_nodes or len(infos) < 54:
            info = put_output(producers[len(infos) % 3], "output", inputs, len(infos), timeout=5)
            # A slow shard makes a put take replicas, and so does a nearly full space every time.
            if info.protection == "lineage" or not drains_spare_nodes:
                infos.append(info)
            else:
                clients[0].retire(info.name, info.version)
    assert any(info.protection == "lineage" for info in infos)
    for node in spare_nodes:
        cluster.run_cli("drain", node.name, "--allow-capacity-loss")
    clients[0].delete_stream("snapshot")
    return cluster, clients[0], infos


def is_replicated(status):
    return status["recipes"]["expand"]["dependent_versions"] <= 1  # That of "warmup".


def test_pinned_inputs_are_reported_and_freed_as_outputs_retire(start_cluster):
    # Both holders of an output may still count a missing replica, if two leaders have each moved
    # its first one. The inputs would add 90 MiB.
    def wait_until_only_outputs_count(output_count):
        def count_replica_mib():
            return round(sum_node_field(cluster.get_usage(), "replica_bytes") / MIB)

        cluster.wait_until(lambda: count_replica_mib() <= 4 * output_count)

    cluster, client, infos = delete_shared_inputs(start_cluster, drains_spare_nodes=True)
    cluster.wait_for_status(
        lambda status: "lineage pins 47.2 MB" in str(status["problems"]), timeout=60
    )
    for info in infos[:-15]:
        client.retire(info.name, info.version)
    cluster.wait_for_complete_status(is_replicated)
    cluster.wait_for_status(lambda status: "lineage pins" not in str(status["problems"]))
    wait_until_only_outputs_count(15)
    for info in infos[-15:-6]:
        client.retire(info.name, info.version)
    wait_until_only_outputs_count(6)
    client.put("output", bytes(4 * MIB))
    client.delete_stream("output")
    wait_until_only_outputs_count(0)


def test_outputs_take_replicas_when_their_shared_inputs_are_deleted(start_cluster):
    cluster, _, _ = delete_shared_inputs(start_cluster)
    cluster.wait_for_complete_status(is_replicated)


def test_outputs_take_replicas_when_their_workers_close(start_cluster):
    cluster, clients, source = start_space(start_cluster)
    fill_space(clients, source, ["output"], MIB)
    for client in clients:
        client.close(timeout=1)
    cluster.wait_for_complete_status(is_replicated)
