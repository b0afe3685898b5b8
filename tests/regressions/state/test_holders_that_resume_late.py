"""However the holder of a step has stopped, its silence never lets begin_run retire that step."""

import json
import subprocess

import pytest

import rostrum
from disk_faults import flip_bit, list_spill_files
from harness import EXECUTABLE, make_environment, spawn_process
from restarts import kill_nodes
from run_steps import run_stage, wait_for_run


def create_two_steps(start_cluster, payload=b"second"):
    """Return a cluster and the node that has the only replica of step 2. It votes in no group."""
    cluster = start_cluster(7, tolerated_failures=0, ram="16MB", shards=1, failure_timeout="1s")
    status = cluster.get_status()
    voters = {*status["controller"]["voters"], *status["shards"][0]["voters"]}
    holder = next(node for node in cluster.nodes if node.name not in voters)
    client = cluster.connect(min(voters))
    client.create_stream("field", durability="disk")
    run = client.begin_run("field", name_count=1)
    client.put("field/0", b"first", step=1, run=run.id)
    info = holder.connect().put("field/0", payload, step=2, run=run.id)
    assert cluster.get_holders(info) == [holder]
    return cluster, holder


def stop_with_down(cluster):
    cluster.run_cli("down")
    for node in cluster.nodes:
        assert node.wait_for_exit() == 0


def stop_with_sigterm(cluster):
    """Stop the controller's voters first, so that the controller sees no other node stop."""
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


def check_step_is_kept(client, holder):
    with pytest.raises(
        rostrum.LostError, match=f"step 2 .*{holder.name}.*node-remove.*accept_loss"
    ):
        client.begin_run("field", name_count=1)
    with pytest.raises(rostrum.LostError, match=f"step 2 .*{holder.name}.*node-remove"):
        client.find_complete_step("field/*", 1)


def check_run_resumes_from_the_holder(client, holder):
    holder.start(wait=False)
    assert wait_for_run(client, "field").step == 2
    assert client.get("field/0", step=2).data == b"second"


def kill_holder(cluster, holder):
    """Return a client of another node."""
    holder.kill()
    cluster.wait_for_status(lambda status: status["versions"]["lost"] == 1)
    return next(node for node in cluster.nodes if node is not holder).connect()


@pytest.mark.parametrize("stop_space", [stop_with_down, stop_with_sigterm, kill_nodes])
def test_run_resumes_from_the_step_of_a_late_holder(start_cluster, stop_space):
    cluster, holder = create_two_steps(start_cluster)
    stop_space(cluster)
    client = resume_until_step_is_lost(cluster, holder)
    check_step_is_kept(client, holder)
    check_run_resumes_from_the_holder(client, holder)


def test_run_skips_the_step_of_a_late_holder_that_returns_without_its_disk(start_cluster):
    cluster, holder = create_two_steps(start_cluster)
    stop_with_down(cluster)
    client = resume_until_step_is_lost(cluster, holder)
    check_step_is_kept(client, holder)
    holder.restart(disk="empty")
    assert client.begin_run("field", name_count=1, timeout=60).step == 1


@pytest.mark.parametrize("stop_space", [stop_with_down, stop_with_sigterm])
def test_run_keeps_the_step_of_a_late_holder_after_a_crash_during_the_resume(
    start_cluster, stop_space
):
    cluster, holder = create_two_steps(start_cluster)
    stop_space(cluster)
    start_other_nodes(cluster, holder)
    kill_nodes(cluster)
    check_step_is_kept(resume_until_step_is_lost(cluster, holder), holder)


def test_run_keeps_the_step_of_a_holder_that_flushed_after_the_other_nodes_crashed(start_cluster):
    cluster, holder = create_two_steps(start_cluster)
    for node in cluster.nodes:
        if node is not holder:
            node.kill()
    holder.terminate()
    client = resume_until_step_is_lost(cluster, holder)
    check_step_is_kept(client, holder)
    check_run_resumes_from_the_holder(client, holder)


@pytest.mark.parametrize("remedy", ["node-remove", "accept_loss", "begin-run", "run"])
def test_operator_makes_the_loss_final(start_cluster, remedy):
    cluster, holder = create_two_steps(start_cluster)
    client = kill_holder(cluster, holder)
    check_step_is_kept(client, holder)
    options = ["--name-count=1", "--accept-loss"]
    if remedy == "node-remove":
        cluster.run_cli("node-remove", holder.name)
        assert client.find_complete_step("field/*", 1) == 1
        assert client.begin_run("field", name_count=1) == rostrum.Run(2, 1)
    elif remedy == "accept_loss":
        assert client.begin_run("field", name_count=1, accept_loss=True) == rostrum.Run(2, 1)
    elif remedy == "begin-run":
        output = cluster.run_cli("begin-run", "field", *options, "--json").stdout
        assert json.loads(output) == {"id": 2, "step": 1, "names": ["field/0"]}
    else:
        command = ["printenv", "ROSTRUM_START_STEP"]
        assert run_stage(cluster, "--stream=field", *options, "--", *command).stdout == "1\n"
    with pytest.raises(rostrum.RetiredError):
        client.stat("field/0", step=2)


def test_quarantined_copy_is_no_denial(start_cluster):
    cluster, holder = create_two_steps(start_cluster, payload=bytes(1_000_000))
    holder.terminate()
    (path,) = [path for path in list_spill_files(holder) if path.stat().st_size >= 1_000_000]
    flip_bit(path, offset=500_000)
    holder.start()
    cluster.wait_until_ready()
    client = holder.connect()
    with pytest.raises(rostrum.LostError):
        client.get("field/0", step=2, timeout=120)
    with pytest.raises(rostrum.LostError, match=f"unreadable files on {holder.name}"):
        client.begin_run("field", name_count=1)
    assert client.begin_run("field", name_count=1, accept_loss=True).step == 1


@pytest.mark.parametrize(("remedy", "expected_step"), [("start", 2), ("node-remove", 1)])
def test_supervisor_waits_for_the_holder_without_using_an_attempt(
    start_cluster, remedy, expected_step
):
    cluster, holder = create_two_steps(start_cluster)
    kill_holder(cluster, holder)
    command = [EXECUTABLE, "run", "--stream=field", "--name-count=1", "--attempts=1"]
    with spawn_process(
        [*command, "--", "printenv", "ROSTRUM_START_STEP"],
        env=make_environment(cluster.space),
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        text=True,
    ) as supervisor:
        try:
            assert any(holder.name in line for line in supervisor.stderr)
            if remedy == "start":
                holder.start()
            else:
                cluster.run_cli("node-remove", holder.name)
            assert supervisor.communicate(timeout=60)[0] == f"{expected_step}\n"
            assert supervisor.returncode == 0
        finally:
            supervisor.kill()
