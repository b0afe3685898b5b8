"""No version reads as lost while --spill-dir hangs during the verification after a resume."""

import time

import rostrum
from disk_faults import build_slow_disk_library
from mounts import freeze_filesystem, mount_ext4
from payloads import check_payload, put_payload
from storage_loads import MIB, stop_and_resume_space, wait_until_protected

FREEZE_SECONDS = 38
VERSION_COUNT = 150  # A node verifies its 100 MB in 25 s.


def check_reads_during_freeze(create_cluster, disk_directory, awaits_verification):
    with mount_ext4(disk_directory / "shared", "1G") as shared_directory:
        spill_directory = shared_directory / "spill"
        cluster = create_cluster(3, ram="32MiB", spill_dir=spill_directory, failure_timeout="2s")
        library = build_slow_disk_library(cluster.directory)
        client = cluster.start().connect("n0")
        infos = [put_payload(client, "result/0", step, MIB) for step in range(VERSION_COUNT)]
        for node in cluster.nodes:
            node.command_prefix = ["env", f"LD_PRELOAD={library}", "SPILL_READ_RATE=4"]
        stop_and_resume_space(cluster)
        if awaits_verification:
            wait_until_protected(cluster)

        client = cluster.connect("n0")
        with freeze_filesystem(shared_directory):
            time.sleep(FREEZE_SECONDS)
            lost_count = cluster.get_status()["versions"]["lost"]
            (result,) = client.get_many(infos[:1], return_errors=True, timeout=3)
        cluster.wait_for_complete_status(lambda status: status["versions"]["lost"] == 0)
        check_payload(client, infos[0])

    assert not isinstance(result, rostrum.LostError) and lost_count == 0, (
        f"during the freeze, status counted {lost_count} of {VERSION_COUNT} intact versions as "
        f"lost, and a get had the result {result!r}"
    )


def test_freeze_during_the_verification_loses_nothing(create_cluster, disk_directory):
    check_reads_during_freeze(create_cluster, disk_directory, awaits_verification=False)
