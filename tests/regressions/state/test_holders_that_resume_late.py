"""After a clean stop of the whole space, begin_run waits for the holders of its step."""

import pytest

import rostrum
from restarts import kill_nodes


def create_two_steps(start_cluster):
    """Return a cluster and the node that has the only replica of step 2. It votes in no group."""
    cluster = start_cluster(7, tolerated_failures=0, ram="16MB", shards=1, failure_timeout="1s")
    status = cluster.get_status()
    voters = {*status["controller"]["voters"], *status["shards"][0]["voters"]}
    holder = next(node for node in cluster.nodes if node.name not in voters)
    client = cluster.connect(min(voters))
    client.create_stream("field", durability="disk")
    run = client.begin_run("field", name_count=1)
    client.put("field/0", b"first", step=1, run=run.id)
    info = holder.connect().put("field/0", b"second", step=2, run=run.id)
    assert cluster.get_holders(info) == [holder]
    return cluster, holder


def stop_with_down(cluster):
    cluster.run_cli("down")
    for node in cluster.nodes:
        assert node.wait_for_exit() == 0


def stop_with_sigterm(cluster):
    """Stop the controller's voters first, so that no other node can report its flush."""
    voters = cluster.get_status()["controller"]["voters"]
    for node in sorted(cluster.nodes, key=lambda node: node.name not in voters):
        node.terminate()


def start_other_nodes(cluster, holder):
    """Start every node but `holder`, and return one of them."""
    nodes = [node for node in cluster.nodes if node is not holder]
    for node in nodes:
        node.start(wait=False)
    for node in nodes:
        node.wait_for_state("up")
    return nodes[0]


def resume_until_step_is_lost(cluster, holder):
    """Return a client of the space, which has resumed without `holder`."""
    client = start_other_nodes(cluster, holder).connect()
    with pytest.raises(rostrum.LostError):
        client.get("field/0", step=2, timeout=120)
    return client


def check_run_waits(client, holder):
    with pytest.raises(rostrum.UnavailableError, match=f"{holder.name}.*node-remove"):
        client.begin_run("field", name_count=1, timeout=3)


@pytest.mark.parametrize("stop_space", [stop_with_down, stop_with_sigterm])
def test_run_resumes_from_the_step_of_a_late_holder(start_cluster, stop_space):
    cluster, holder = create_two_steps(start_cluster)
    stop_space(cluster)
    client = resume_until_step_is_lost(cluster, holder)
    check_run_waits(client, holder)
    holder.start(wait=False)
    assert client.begin_run("field", name_count=1, timeout=60).step == 2
    assert client.get("field/0", step=2).data == b"second"


def test_run_skips_the_step_of_a_late_holder_that_returns_without_its_disk(start_cluster):
    cluster, holder = create_two_steps(start_cluster)
    stop_with_down(cluster)
    client = resume_until_step_is_lost(cluster, holder)
    check_run_waits(client, holder)
    holder.restart(disk="empty")
    assert client.begin_run("field", name_count=1, timeout=60).step == 1


def test_run_does_not_wait_for_a_holder_after_a_power_loss(start_cluster):
    cluster, holder = create_two_steps(start_cluster)
    kill_nodes(cluster)
    client = resume_until_step_is_lost(cluster, holder)
    assert client.begin_run("field", name_count=1, timeout=60).step == 1


@pytest.mark.parametrize("stop_space", [stop_with_down, stop_with_sigterm])
def test_run_waits_for_a_late_holder_after_a_crash_during_the_resume(start_cluster, stop_space):
    cluster, holder = create_two_steps(start_cluster)
    stop_space(cluster)
    start_other_nodes(cluster, holder)
    kill_nodes(cluster)
    check_run_waits(resume_until_step_is_lost(cluster, holder), holder)


@pytest.mark.xfail(
    reason="nothing records the flush of a node that stops after the controller has crashed",
    strict=False,
)
def test_run_waits_for_a_late_holder_that_flushed_after_the_other_nodes_crashed(start_cluster):
    cluster, holder = create_two_steps(start_cluster)
    for node in cluster.nodes:
        if node is not holder:
            node.kill()
    holder.terminate()
    check_run_waits(resume_until_step_is_lost(cluster, holder), holder)
