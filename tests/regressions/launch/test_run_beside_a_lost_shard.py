"""`rostrum run` waits for a shard that has lost its majority, because the voters may return."""

import subprocess

import pytest

import rostrum
from harness import EXECUTABLE, make_environment, spawn_process
from versions import list_voters


def has_available_home_shard(client, stream):
    try:
        client.get_run(stream)
    except rostrum.LostError:
        return False
    return True


@pytest.mark.parametrize("options", [[], ["--accept-loss"]], ids=["default", "accept_loss"])
def test_run_begins_once_the_voters_return(start_cluster, options):
    cluster = start_cluster(15, shards=2, ram="16MB", failure_timeout="2s")
    controller, shard, other_shard = list_voters(cluster.get_status())
    names = sorted(shard, key=lambda name: (name in controller) + (name in other_shard))
    nodes = [cluster.get_node(name) for name in names[:3]]
    for node in nodes:
        node.kill()
    for node in nodes:
        node.wait_for_state("dead")
    client = cluster.connect()
    streams = (f"field{index}" for index in range(100))
    stream = next(stream for stream in streams if has_available_home_shard(client, stream))

    command = [EXECUTABLE, "run", f"--stream={stream}", "--name-count=1", *options, "--", "true"]
    environment = make_environment(cluster.space)
    with spawn_process(command, env=environment, stderr=subprocess.PIPE, text=True) as supervisor:
        try:
            assert "has lost a majority" in supervisor.stderr.readline()
            with pytest.raises(subprocess.TimeoutExpired):
                supervisor.wait(2)
            for node in nodes:
                node.start()
            assert supervisor.wait(120) == 0, supervisor.stderr.read()
        finally:
            supervisor.kill()
