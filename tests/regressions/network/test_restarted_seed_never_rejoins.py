"""Without a shared filesystem, the node that the others `--join` never rejoins after a restart.

Trigger: exactly that setup, with one fixed port. That node is down until it is declared dead, and
then starts with the same command line and its disk. It logs "listening" and nothing else.

Cause: MembershipImpl::PollSeeds (src/cluster/membership.cc) knows only `--join` and the contact
files, and this host has only the node's own. The node keeps no endpoints of its peers in its data
directory, and the peers do not contact the endpoint of a dead node, even if it is their `--join`.
"""

import pytest

from unshared_hosts import start_unshared_cluster


def check_seed_rejoins(create_cluster, seed_count):
    cluster = start_unshared_cluster(create_cluster, seed_count=seed_count)
    seed, peer, _ = cluster.nodes
    cluster.space = peer.options["space"]
    seed.kill()
    seed.wait_for_state("dead")
    seed.start(wait=False)
    try:
        seed.wait_for_state("up", timeout=45)
    except AssertionError:
        assert seed.is_running(), seed.read_log()
    assert seed.get_status()["state"] == "up", cluster.get_status()["problems"]


@pytest.mark.xfail(reason="the node knows no endpoint of a peer", strict=True)
def test_restarted_seed_rejoins(create_cluster):
    check_seed_rejoins(create_cluster, seed_count=1)
