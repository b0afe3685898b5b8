"""After a crash, a failed start in which only some nodes miss their logs costs no recovery."""

import itertools

from harness import capture_error
from restarts import kill_nodes, start_nodes

NODE_COUNT = 8
NAMES = [f"data/{index}" for index in range(40)]


def choose_moved_nodes(cluster):
    """Return three voters of one shard, of which the fewest are voters of the controller."""
    status = cluster.get_status()
    controller_voters = set(status["controller"]["voters"])
    candidates = [
        names for shard in status["shards"] for names in itertools.combinations(shard["voters"], 3)
    ]
    names = min(candidates, key=lambda names: len(controller_voters.intersection(names)))
    assert len(controller_voters.intersection(names)) <= 1
    return [cluster.get_node(name) for name in names]


def run_init(cluster, timeout):
    options = [f"--expect-nodes={NODE_COUNT}", f"--timeout={timeout}"]
    return cluster.run_cli("init", *options, check=False)


def list_errors_after_a_resume(create_cluster, disk_directory, has_failed_start):
    cluster = create_cluster(NODE_COUNT, ram="16MB", shards=8, spill_dir=disk_directory / "spill")
    cluster.start()
    client = cluster.connect()
    client.create_stream("data", durability="disk")
    for name in NAMES:
        client.put(name, name.encode())
    moved_nodes = choose_moved_nodes(cluster)
    for node in cluster.nodes:
        node.freeze()
    kill_nodes(cluster)
    if has_failed_start:
        for node in moved_nodes:
            node.options["data_dir"] = cluster.directory / "other-host" / node.name
        start_nodes(cluster.nodes)
        assert run_init(cluster, "8s").returncode != 0
        cluster.run_cli("down", "--timeout=20s", check=False)
        for node in cluster.nodes:
            node.wait_for_exit()
            node.options["data_dir"] = node.data_directory
    start_nodes(cluster.nodes)
    result = run_init(cluster, "60s")
    if result.returncode != 0:
        return [result.stderr]
    client = cluster.connect()
    return [error for name in NAMES if (error := capture_error(client.get, name, timeout=5))]


def test_space_resumes_after_a_start_with_three_wrong_hosts(create_cluster, disk_directory):
    assert list_errors_after_a_resume(create_cluster, disk_directory, has_failed_start=True) == []
