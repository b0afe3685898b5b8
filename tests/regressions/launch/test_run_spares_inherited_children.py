"""`rostrum run` exempts the children that it has inherited through exec."""

import os
import signal

import pytest

from harness import find_processes, make_environment, run_program


@pytest.mark.parametrize("prefix", ["exec", "command"], ids=["exec", "control"])
def test_periodic_checkpoint_outlasts_the_run(shared_cluster, stream, disk_directory, prefix):
    target = disk_directory / "checkpoint"
    script = f"""
        setsid rostrum checkpoint --every 10s {target} >/dev/null 2>&1 &
        {prefix} rostrum run --stream {stream} --name-count 1 -- sleep 1
        exit
    """
    run_program("bash", "-c", script, env=make_environment(shared_cluster.space))
    pids = find_processes(str(target))
    for pid in pids:
        os.kill(pid, signal.SIGKILL)
    assert pids, "`rostrum checkpoint --every` was killed"
