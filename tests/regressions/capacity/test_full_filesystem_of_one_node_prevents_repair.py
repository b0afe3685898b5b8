"""If one node's filesystem has less free space than its --disk, most versions cannot be repaired.

Trigger: plain use. Three nodes have the same --disk, and one filesystem has a fifth of that free.
`status` has no problem and a usable capacity of four times the documented one.

Cause: GetCapacity (src/node/node.cc) reports the option --disk for the cluster map, and
GetUsableShare (src/protocol/usable_capacity.cc) sizes all domains from the map. Only the node
itself applies DiskSpace::GetEffectiveCapacity, so the other nodes keep their full limits.
"""

import pytest

from mounts import mount_ext4
from storage_loads import MIB, check_repair_after_failure, fill_space


def fill_space_and_check_repair(create_cluster, disk_of_small_node):
    cluster = create_cluster(3, rack_count=3, ram="16MiB", disk="256MiB", failure_timeout="2s")
    small_node = cluster.nodes[2]
    small_node.options["disk"] = disk_of_small_node
    with mount_ext4(small_node.data_directory, "64M"):
        cluster.start()
        fill_space(cluster.connect("n0"), ["snapshot/0"], MIB)
        check_repair_after_failure(cluster, cluster.nodes[0])


@pytest.mark.xfail(reason="the map has --disk, not the free space")
def test_space_is_repaired_if_a_filesystem_is_smaller_than_its_disk_option(create_cluster):
    fill_space_and_check_repair(create_cluster, "256MiB")
