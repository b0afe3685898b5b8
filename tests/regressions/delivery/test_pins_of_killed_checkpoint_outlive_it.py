"""A killed checkpoint's pins expire while another checkpoint hangs."""

import contextlib
import os

from harness import EXECUTABLE, spawn_process, wait_until


@contextlib.contextmanager
def start_hung_checkpoint(cluster, fault_library, stream):
    directory, fault_file = cluster.directory / f"checkpoint-{stream}", cluster.directory / "fault"
    fault_file.write_text("hang")
    variables = {
        "LD_PRELOAD": str(fault_library),
        "SPILL_FAULT_FILE": str(fault_file),
        "SPILL_FAULT_PATH": "rostrum-pack-",
    }
    command = [EXECUTABLE, "checkpoint", directory, f"--space={cluster.space}", "--stream", stream]
    command.append("--max-pinned=1GB")  # At the default, it would release the pins by itself.
    with spawn_process(command, env=os.environ | variables) as process:
        try:
            wait_until(lambda: any(directory.glob("rostrum-pack-*")))
            yield
        finally:
            process.kill()


def count_used_bytes(status):
    return sum(
        value
        for node in status["nodes"]
        for key, value in node.get("usage", node).items()
        if key in ("ram_used_bytes", "disk_used_bytes")
    )


def check_pins_expire(start_cluster, fault_library, retires_model):
    cluster = start_cluster(3, shards=1, ram="128MB")
    client = cluster.connect()
    client.create_stream("model", keep_last=1)
    client.create_stream("snapshot", until_consumed=["analysis"])
    client.put("model", bytes(100_000))
    snapshots = [client.put("snapshot/0", bytes(5_000_000)) for _ in range(12)]
    with start_hung_checkpoint(cluster, fault_library, "model"):
        if retires_model:
            client.put("model", bytes(100_000))
        with start_hung_checkpoint(cluster, fault_library, "snapshot"):
            for info in snapshots:
                client.ack(info.name, info.version, "analysis")
            cluster.wait_for_status(lambda status: count_used_bytes(status) > 100e6)
        cluster.wait_for_status(lambda status: count_used_bytes(status) < 20e6, 30, "pin expiry")


def test_pins_expire(start_cluster, fault_library):
    check_pins_expire(start_cluster, fault_library, retires_model=True)
