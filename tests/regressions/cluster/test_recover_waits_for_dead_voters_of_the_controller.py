"""`rostrum recover --accept-loss` waits for its whole timeout (10 minutes), and then fails.

Trigger: the controller is lost before it has declared its missing voters dead, and fewer than
2 * tolerated_failures + 1 domains survive. It depends on a race, and occurs in about half of the
recoveries, so the test makes several. The space serves calls meanwhile.

Cause: the recovered controller enters the running phase before the recovery has declared the absent
nodes dead, and PlaceVoters gives it voters among them. After the fence too few nodes are up, so
PlaceVoters keeps that placement, and Recovery::AwaitVoters waits for the dead voters.
"""

import pytest

from restarts import start_nodes
from versions import list_voters

ATTEMPT_COUNT = 8


def check_recoveries(start_cluster, node_count):
    for _ in range(ATTEMPT_COUNT):
        cluster = start_cluster(node_count, shards=2, ram="16MB")
        voters = [cluster.get_node(name) for name in sorted(list_voters(cluster.get_status())[0])]
        for node in voters:
            node.kill()
        start_nodes(voters[: len(voters) // 2])
        cluster.wait_until(
            lambda cluster=cluster: (
                "--accept-loss" in cluster.run_cli("recover", check=False).stderr
            )
        )
        result = cluster.run_cli("recover", "--accept-loss", "--timeout=15s", check=False)
        assert result.returncode == 0, result.stderr
        cluster.close()


@pytest.mark.xfail(reason="absent nodes can become voters")
def test_recover_returns_if_two_of_four_nodes_survive(start_cluster):
    check_recoveries(start_cluster, node_count=4)
