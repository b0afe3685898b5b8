"""The pins of a checkpoint that progresses slowly do not keep every free copy."""

import os
import time

from disk_faults import build_slow_disk_library
from harness import EXECUTABLE, spawn_process, wait_until

VERSION_COUNT = 250  # 500 replicas, or 65% of what puts may fill on 3 nodes with --max-copies=410.


def test_slow_target_does_not_pace_puts(start_cluster, tmp_path):
    cluster = start_cluster(3, ram="256MB", max_copies=410)
    client = cluster.connect()
    client.create_stream("model", keep_last=VERSION_COUNT)
    payload = os.urandom(70_000)
    for _ in range(VERSION_COUNT + 50):
        client.put("model/weights", payload)

    checkpoint = cluster.directory / "spill/checkpoint"  # The library throttles paths with /spill/.
    checkpoint.parent.mkdir()
    # The target takes one version every 3 s.
    variables = {"LD_PRELOAD": str(build_slow_disk_library(tmp_path)), "SPILL_WRITE_RATE": "0.023"}
    command = [EXECUTABLE, "checkpoint", checkpoint, f"--space={cluster.space}"]
    log_path = tmp_path / "checkpoint.log"
    with (
        log_path.open("w") as log,
        spawn_process(command, env=os.environ | variables, stderr=log) as process,
    ):
        try:
            wait_until(lambda: any(checkpoint.glob("rostrum-pack-*")))
            deadline = time.monotonic() + 60
            for put_count in range(400):
                client.put("model/weights", payload)
                assert time.monotonic() < deadline, f"only {put_count} puts in 60 s"
            wait_until(lambda: "pinned over a quarter of the free copies" in log_path.read_text())
        finally:
            process.kill()
