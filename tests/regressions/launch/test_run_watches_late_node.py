"""`rostrum run` watches a node that did not answer when the run began."""

import time

import pytest

from background import start_supervisor
from harness import wait_until

# The only rank is a client of n4. After its put it hangs, like an MPI job that has lost a host.
SCRIPT = """touch started-$ROSTRUM_RUN; until [ -e is-node-up ]; do sleep 0.1; done
    echo | rostrum put field/0 - --node n4 --step 1; touch has-put; exec sleep 100"""


def check_death_restarts_the_stage(cluster, stop_node, start_node):
    node = cluster.get_node("n4")
    stop_node(node)
    time.sleep(0.5)
    with start_supervisor(cluster, "bash", "-ec", SCRIPT, options=["--node=n0"]):
        wait_until((cluster.directory / "started-field:1").exists)
        start_node(node)
        node.wait_for_state("up")
        (cluster.directory / "is-node-up").touch()
        wait_until((cluster.directory / "has-put").exists)
        time.sleep(5)
        node.kill()
        wait_until((cluster.directory / "started-field:2").exists, 30, "run 2")


@pytest.mark.parametrize("fault", ["pause", "restart"])
def test_the_death_of_a_node_that_returned_restarts_the_stage(start_cluster, fault):
    check_death_restarts_the_stage(
        start_cluster(5),
        lambda node: node.freeze() if fault == "pause" else node.kill(),
        lambda node: node.resume() if fault == "pause" else node.start(),
    )
