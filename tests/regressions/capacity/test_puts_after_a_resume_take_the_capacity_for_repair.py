"""Puts directly after a resume fill a space to 160% of its usable capacity, so repair fails.

Trigger: plain use. A full space of small objects resumes after `down`, and the producers continue
while the nodes still scan their pack files. The test limits reads to 20 MB/s, so that the scan of
150 MB takes as long as that of 4 GB at 500 MB/s.

Cause: ReplicaAdmission::GetByteState and GetCopyCountState (src/store/replica_admission.cc) take
`used` from the copy table, which lacks the files that CopyRecovery has not scanned.
TieredStore::AddCopy (src/store/store.cc) exempts puts from the wait for the scan, and
DemandMonitor::HasJoinedRunningSpace (src/node/put/demand_monitor.cc) sets no usage floor after a
cold start.
"""

import pytest

from disk_faults import build_slow_disk_library
from storage_loads import (
    KIB,
    check_repair_after_failure,
    fill_space,
    stop_and_resume_space,
)

NAMES = [f"sample/{index}" for index in range(200)]
OBJECT_SIZE = 32 * KIB


def resume_full_space(create_cluster):
    cluster = create_cluster(3, rack_count=3, ram="16MiB", disk="256MiB", failure_timeout="2s")
    library = build_slow_disk_library(cluster.directory)
    for node in cluster.nodes:
        node.command_prefix = ["env", f"LD_PRELOAD={library}", "SPILL_READ_RATE=20"]
    cluster.start()
    fill_space(cluster.connect("n0"), NAMES, OBJECT_SIZE)
    stop_and_resume_space(cluster)
    return cluster


@pytest.mark.xfail(reason="admission ignores the unscanned files")
def test_space_is_repaired_after_puts_during_the_scan(create_cluster):
    cluster = resume_full_space(create_cluster)
    fill_space(cluster.connect("n0"), NAMES, OBJECT_SIZE)
    check_repair_after_failure(cluster, cluster.nodes[2])
