"""No version number repeats after two recoveries that have no node or directory in common."""

import pytest

import rostrum
from harness import run_cli
from restarts import RECOVERY_OPTIONS, copy_space_directory


def recover_and_put(node):
    """Recover the space from `node` alone, and return the number of a new version."""
    node.options.pop("join", None)
    node.start(wait=False)
    node.wait_for_port()
    run_cli("recover", "--accept-loss", f"--space={node.options['space']}")
    with rostrum.connect(node.options["space"]) as client:
        version = client.put("frame", node.name.encode()).version
    node.kill()
    return version


@pytest.mark.xfail(
    reason="no survivor has a record of the first recovery", raises=AssertionError, strict=True
)
def test_second_recovery_uses_new_numbers(create_cluster):
    cluster = create_cluster(3, **RECOVERY_OPTIONS)
    cluster.run_cli("create", "--shards=2", "--failure-timeout=2s", "--failure-domain=node")
    seed, *others = cluster.nodes
    seed.start(wait=False)
    for node in others:
        copy_space_directory(cluster, node)
        node.options["join"] = f"127.0.0.1:{seed.wait_for_port()}"
        node.start(wait=False)
    cluster.wait_until_ready()
    seed.connect().create_stream("frame", tolerated_failures=0)
    for node in cluster.nodes:
        node.kill()
    assert recover_and_put(others[0]) != recover_and_put(others[1])
