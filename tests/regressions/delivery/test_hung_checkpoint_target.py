"""A hung checkpoint's pins do not block durable puts."""

import os

from harness import EXECUTABLE, spawn_process, wait_until


def test_hung_target_does_not_block_puts(start_cluster, disk_directory, fault_library):
    cluster = start_cluster(3, ram="256MB", disk="64MB")
    client = cluster.connect()
    client.create_stream("model", keep_last=50, durability="disk")
    payload = os.urandom(1_000_000)
    for _ in range(120):
        client.put("model/weights", payload)

    checkpoint, fault_file = disk_directory / "checkpoint", disk_directory / "fault"
    fault_file.write_text("hang")
    variables = {
        "LD_PRELOAD": str(fault_library),
        "SPILL_FAULT_FILE": str(fault_file),
        "SPILL_FAULT_PATH": "rostrum-pack-",
    }
    command = [EXECUTABLE, "checkpoint", checkpoint, f"--space={cluster.space}"]
    with spawn_process(command, env=os.environ | variables) as process:
        try:
            wait_until(lambda: any(checkpoint.glob("rostrum-pack-*")))
            for _ in range(120):
                client.put("model/weights", payload)
        finally:
            process.kill()
