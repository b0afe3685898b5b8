"""Retired small objects return their capacity also if a flush has exceeded --disk."""

import time

import pytest

import rostrum
from storage_loads import KIB, put_batch, stop_and_resume_space, wait_until_protected

NAMES = [f"{'result' if index % 10 == 0 else 'sample'}/{index}" for index in range(100)]
OBJECT_SIZE = 4 * KIB
COMPACTION_SECONDS = 12  # A sparse block is compacted after 5 s.


def put_until_backpressure(client, timeout):
    """Return the first BackpressureError."""
    while True:
        for error in put_batch(client, NAMES, bytes(OBJECT_SIZE), timeout)[1]:
            if isinstance(error, rostrum.BackpressureError):
                return error


def check_capacity_of_third_job(start_cluster, disk):
    cluster = start_cluster(3, rack_count=3, ram="64MiB", disk=disk, failure_timeout="2s")
    for _ in range(2):
        put_until_backpressure(cluster.connect("n0"), timeout=3)
        stop_and_resume_space(cluster)
        wait_until_protected(cluster)
        cluster.connect("n0").retire_all("sample/*")
        time.sleep(COMPACTION_SECONDS)
    error = put_until_backpressure(cluster.connect("n0"), timeout=20)
    status = cluster.get_usage()
    used_share = status["used_capacity_bytes"] / status["usable_capacity_bytes"]
    assert used_share > 0.85, f"puts stop at {used_share:.0%} of the usable capacity: {error}"


@pytest.mark.large  # PackCompactorTest has a quick version.
def test_space_keeps_its_capacity_if_flushes_exceed_the_disk_option(start_cluster):
    check_capacity_of_third_job(start_cluster, disk="4MiB")
