"""Versions that grow under `keep_last` fill a space beyond what repair can restore.

Trigger: plain use. Each name of a `keep_last=1` stream puts a version that is a little larger than
its last one, as a growing mesh or replay buffer does. Nothing retires later, so the versions stay
under-protected.

Cause: IsPutAdmitted (src/store/admission.cc) lets a put with `replaced_size` exceed each node's
limit by two objects, on the assumption that "the space does not grow". It does not check that the
new version is no larger, so the growth takes that tolerance on every node.
"""

import pytest

import rostrum
from backpressure import put_unless_full
from storage_loads import MIB, check_repair_after_failure

NAMES = [f"mesh/{index}" for index in range(16)]


def put_each_name(client, names, size):
    """Return the names whose put got no backpressure."""
    admitted_names = []
    for name in names:
        try:
            put_unless_full(client, name, bytes(size), timeout=0.5)
            admitted_names.append(name)
        except rostrum.BackpressureError:
            pass
    return admitted_names


def start_with_keep_last(start_cluster):
    cluster = start_cluster(3, rack_count=3, ram="16MiB", disk="256MiB", failure_timeout="2s")
    client = cluster.connect("n0")
    client.create_stream("mesh", keep_last=1)
    return cluster, client


@pytest.mark.xfail(reason="a replacing put need not fit its growth")
def test_space_is_repaired_after_versions_have_grown(start_cluster):
    cluster, client = start_with_keep_last(start_cluster)
    names, size = NAMES, 12 * MIB
    while names := put_each_name(client, names, size):
        size += 2 * MIB
    check_repair_after_failure(cluster, cluster.nodes[2])
