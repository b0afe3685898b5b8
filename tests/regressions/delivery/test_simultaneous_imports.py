"""Of two simultaneous imports, one succeeds, and the other changes nothing."""

import collections
import json
import subprocess
import time

from harness import EXECUTABLE, spawn_process

STEPS = [10, 20, 30]
ATTEMPT_COUNT = 45


def test_successful_import_equals_the_archive(start_cluster, disk_directory):
    archive = disk_directory / "model.archive"
    cluster = start_cluster(3)
    client = cluster.connect()
    client.create_stream("model", until_consumed=["evaluation"])
    for step in STEPS:
        client.put("model/weights", b"step %d" % step, step=step)
    cluster.run_cli("export", "model", archive)
    command = [EXECUTABLE, "import", archive, f"--space={cluster.space}"]
    pipes = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}

    outcomes = collections.Counter()
    for attempt_index in range(ATTEMPT_COUNT):
        client.delete_stream("model")
        first = spawn_process(command, **pipes)
        time.sleep(attempt_index % 15 / 1000)
        second = spawn_process(command, **pipes)
        exit_codes = tuple(sorted([first.wait(), second.wait()]))
        lines = cluster.run_cli("ls", "model/*", "--versions", "--json").stdout.splitlines()
        steps = tuple(json.loads(line)["step"] for line in lines)
        groups = tuple(client.get_stream("model").until_consumed)
        if (exit_codes, steps, groups) != ((0, 9), tuple(STEPS), ("evaluation",)):
            outcomes[exit_codes, steps, groups] += 1
    assert not outcomes, f"(exit codes, steps, until_consumed): {dict(outcomes)}"
