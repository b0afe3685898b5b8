"""The shutdown record of a replaced process is no evidence of its successor's flush."""

import sys

import pytest

from harness import wait_until

PUT_SCRIPT = """import rostrum
client = rostrum.connect()
client.create_stream("model", tolerated_failures=0)
assert [replica.node for replica in client.put("model", bytes(100_000)).replicas] == ["n3"]
"""


def start_node(host, name):
    options = f"--name {name} --ram 16MB --disk 64MB --data-dir data-{host.name}"
    host.start_daemon("rostrum", "node", *options.split())


def get_state(site, name):
    return next(node["state"] for node in site.list_nodes() if node["name"] == name)


def check_down_fails(site, signal_name):
    *_, paused_host, new_host = site.hosts
    site.login.run("rostrum", "create", "--failure-domain=node")
    for index, host in enumerate(site.hosts[:4]):
        start_node(host, f"n{index}")
    site.login.run("rostrum", "init", "--expect-nodes=4")
    (pid,) = paused_host.list_node_pids()
    paused_host.run_script(f"kill -STOP {pid}")
    wait_until(lambda: get_state(site, "n3") == "dead")
    start_node(new_host, "n3")
    wait_until(lambda: get_state(site, "n3") == "up")
    paused_host.run_script(f"kill -{signal_name} {pid}; kill -CONT {pid} || true")
    wait_until(lambda: not paused_host.list_node_pids())

    new_host.run(sys.executable, "-c", PUT_SCRIPT)
    site.set_link_state(new_host, "down")
    result = site.login.run("rostrum", "down", "--timeout=40", check=False)
    assert result.returncode != 0, f"n3 has not flushed: {result.stdout} {result.stderr}"


@pytest.mark.parametrize("site", [5], indirect=True)
def test_down_fails_without_the_flush_of_the_replacement(site):
    check_down_fails(site, "TERM")
