"""A full space of tiny objects cannot be repaired, because their headers fill the disks.

Trigger: plain use. The objects are not much larger than their names plus 52 bytes, and --disk is
the limit. The test uses long names to need few objects; 765,000 objects of 64 bytes with names of
65 bytes have the same result.

Cause: CopyTable::GetCharge (src/store/copy_table.cc) charges Arena::GetFootprint against the limit
of puts, while a spilled replica also takes GetMaxEntrySize (src/store/spill_format.cc), which
includes its name. Only the durable resource of ReplicaAdmission counts lengths on disk.
"""

import pytest

from storage_loads import check_repair_after_failure, fill_space

OBJECT_SIZE = 1024


def fill_space_and_check_repair(start_cluster, name_length):
    cluster = start_cluster(3, rack_count=3, ram="16MiB", disk="64MiB", failure_timeout="2s")
    names = [f"label/{index}".ljust(name_length, "x") for index in range(200)]
    fill_space(cluster.connect("n0"), names, OBJECT_SIZE)
    check_repair_after_failure(cluster, cluster.nodes[2])


@pytest.mark.xfail(reason="admission ignores the headers on disk")
def test_space_is_repaired_if_names_are_as_long_as_objects(start_cluster):
    fill_space_and_check_repair(start_cluster, name_length=1000)
