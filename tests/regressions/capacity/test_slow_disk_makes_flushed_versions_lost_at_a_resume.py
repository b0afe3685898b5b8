"""After a resume on a disk that needs over 10 s for one pack file, no version reads as lost."""

import time

import rostrum
from disk_faults import build_slow_disk_library
from payloads import check_payload, put_payload
from storage_loads import KIB, MIB, stop_and_resume_space

READ_MEGABYTES_PER_SECOND = 0.7
TOTAL_BYTES = 7 * MIB  # A node reads all its files in 12 s.
READ_SECONDS = 70


def check_version_is_readable_after_resume(create_cluster, size):
    cluster = create_cluster(3, rack_count=3, ram="64MiB", disk="1GiB")
    library = build_slow_disk_library(cluster.directory)
    rate = f"SPILL_READ_RATE={READ_MEGABYTES_PER_SECOND}"
    for node in cluster.nodes:
        node.command_prefix = ["env", f"LD_PRELOAD={library}", rate]
    client = cluster.start().connect("n0")
    infos = [put_payload(client, "result/0", step, size) for step in range(TOTAL_BYTES // size)]
    stop_and_resume_space(cluster)

    client = cluster.connect("n0")
    deadline = time.monotonic() + READ_SECONDS
    while True:
        try:
            return check_payload(client, infos[0], timeout=10)
        except rostrum.UnavailableError as error:
            assert time.monotonic() < deadline, (
                f"{READ_SECONDS} s after the resume, a get raises {error!r}; "
                f"status has {cluster.get_status()['versions']}"
            )
        time.sleep(1)


def test_small_versions_are_readable_after_a_resume(create_cluster):
    check_version_is_readable_after_resume(create_cluster, size=32 * KIB)
