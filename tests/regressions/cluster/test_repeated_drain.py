"""`drain` does not report a refusal for a node that keeps draining."""

import contextlib
import subprocess

from harness import EXECUTABLE, spawn_process


def test_drain_succeeds_after_its_serving_node_has_paused(create_cluster, shape_network):
    cluster = create_cluster(4, rack_count=4)
    network = shape_network(cluster, link_rate="5MB")
    cluster.start()
    drained_node, serving_node = cluster.nodes[:2]
    client = network.connect(drained_node)
    for index in range(25):
        client.put(f"data/{index}", bytes([index]) * 1_000_000)
    arguments = [EXECUTABLE, "drain", "n0", "--node=n1", f"--space={cluster.space}"]
    with network.enter_host(serving_node):
        command = spawn_process(arguments, stderr=subprocess.PIPE, text=True)
    cluster.wait_for_status(lambda status: any(node["draining"] for node in status["nodes"]))

    serving_node.freeze()
    with contextlib.suppress(subprocess.TimeoutExpired):
        command.wait(6)  # The command repeats its request through another node.
    serving_node.resume()

    message = command.communicate(timeout=120)[1]
    assert command.returncode == 0, message
    assert drained_node.wait_for_exit(120) == 0
