"""A hung checkpoint's pins do not block puts."""

import os

from harness import EXECUTABLE, spawn_process, wait_until


def check_puts_continue(cluster, fault_library, payload, **stream_options):
    client = cluster.connect()
    client.create_stream("model", **stream_options)

    def replace_all_versions():
        for _ in range(2 * stream_options["keep_last"] + 20):
            client.put("model/weights", payload)

    replace_all_versions()
    checkpoint, fault_file = cluster.directory / "checkpoint", cluster.directory / "fault"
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
            replace_all_versions()
            assert process.poll() is None, "the checkpoint did not hang"
        finally:
            process.kill()


def test_hung_target_does_not_block_puts(start_cluster, fault_library):
    cluster = start_cluster(3, ram="256MB", disk="64MB")
    check_puts_continue(
        cluster, fault_library, os.urandom(1_000_000), keep_last=50, durability="disk"
    )


def test_pins_below_their_limit_end_after_a_stall(start_cluster, fault_library):
    cluster = start_cluster(3, ram="256MB", max_copies=410)
    check_puts_continue(cluster, fault_library, os.urandom(70_000), keep_last=250)
