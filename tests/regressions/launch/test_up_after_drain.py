"""A drained node can be started again as soon as `drain` has returned."""

import json
import signal

from harness import EXECUTABLE, run_cli, spawn_process


def test_up_restarts_a_node_that_was_just_drained(disk_directory):
    space = f"--space={disk_directory}/space"
    sizes = ["--ram=64MB", "--disk=256MB", f"--data-dir={disk_directory}/data"]
    try:
        run_cli("up", space, "--nodes=5", *sizes)
        for name in ("n4", "n3", "n2"):
            run_cli("drain", space, name)
            (disk_directory / "space/removed-nodes" / name).unlink()
            run_cli("up", space)
            nodes = json.loads(run_cli("status", space, "--json").stdout)["nodes"]
            assert [node["state"] for node in nodes if node["name"] == name] == ["up"]
    finally:
        run_cli("down", space, "--discard", check=False)


def test_drain_does_not_mark_a_restarted_node_as_removed(start_cluster):
    cluster = start_cluster(4, ram="16MB", disk="16MB")
    node = cluster.add_node(ram="128MB")
    client = cluster.connect("n0")
    client.create_stream("large", tolerated_failures=0)
    # No other node has the capacity for it, so the drain waits until it retires.
    spare_nodes = [cluster.add_node(ram="128MB") for _ in range(2)]  # Only for the put.
    node.connect().put("large/0", bytes(48 << 20))
    for spare_node in spare_nodes:
        cluster.run_cli("drain", spare_node.name, "--allow-capacity-loss")
    drain = spawn_process([EXECUTABLE, "drain", f"--space={cluster.space}", "--node=n0", "n4"])
    cluster.wait_until(lambda: node.get_status()["draining"])
    drain.send_signal(signal.SIGSTOP)
    client.retire("large/0", 1)
    node.wait_for_exit()
    node.start()
    drain.send_signal(signal.SIGCONT)
    assert drain.wait(timeout=60) == 0
    assert not (cluster.space / "removed-nodes/n4").exists()
