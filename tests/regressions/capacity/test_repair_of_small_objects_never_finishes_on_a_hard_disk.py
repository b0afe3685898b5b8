"""On disks with 200 reads a second, one failure stops the repair, and every read from disk.

Trigger: an ordinary fault. One of three nodes dies while 30,000 objects of 400 bytes are spilled on
hard disks. Release 0.3 repairs them in 54 s. Now the repair stops after 4 s, the survivors' disks
read at full rate without end, and gets time out, also for versions that have both replicas.

Cause: each shard's RepairScheduler keeps up to 512 batched versions in flight from one source
(src/directory/repair/repair_scheduler.cc), which is 10 s of reads for four shards.
InlineBatchReader::ReadFromSource (src/node/replica/inline_batch_reader.cc) gives up after
`failure_timeout`, and CallTarget repeats a batch after half of that. HandleReadInlineBatch neither
cancels nor merges the abandoned reads, so their queue grows and no batch is answered in time.
"""

import pytest

from harness import capture_error
from storage_loads import LABEL_NAMES, start_with_spilled_labels, wait_for_repair


def check_repair_and_reads(create_cluster, reads_per_second):
    cluster = start_with_spilled_labels(create_cluster, reads_per_second)
    cluster.nodes[2].kill()
    cluster.nodes[2].wait_for_state("dead")
    versions = wait_for_repair(cluster)["versions"]
    error = capture_error(cluster.connect("n0").get, LABEL_NAMES[-1], version=75, timeout=30)
    assert versions["under_protected"] == 0 and error is None, (
        f"repair has made no progress for 20 s, with {versions['under_protected']} of "
        f"{versions['live']} versions under-protected; the error of a get is {error}"
    )


@pytest.mark.xfail(strict=False)
def test_repair_finishes_at_200_reads_per_second(create_cluster):
    check_repair_and_reads(create_cluster, reads_per_second=200)
