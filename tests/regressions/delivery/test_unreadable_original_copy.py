"""A read error does not delete the last copy of a regenerated version."""

import contextlib
import os
import time

import rostrum
from recipes import put_until_lineage, repeat_bytes


def test_original_copy_restores_the_version_after_read_errors(create_cluster, fault_library):
    cluster = create_cluster(8, failure_timeout="2s", ram="256MB")
    first_holder = cluster.get_node("n7")
    first_holder.options["ram"] = "32MB"  # The output exceeds this, and goes to the disk.
    first_holder.preload_fault_library(fault_library)
    cluster.start()
    workers = [cluster.connect(node) for node in ("n1", "n2")]
    for worker in workers:
        worker.register_recipe("expand", repeat_bytes)
    input_data = os.urandom(12_000_000)
    cluster.connect("n0").put("input/0", input_data)
    lineage = rostrum.Lineage("expand", [("input/0", 1)], single_replica=True)
    info = put_until_lineage(cluster, first_holder.connect(), "output/0", input_data * 3, lineage)
    assert cluster.get_holders(info) == [first_holder]

    def list_new_holders():
        holders = cluster.get_holders(workers[0].stat(info.name, info.version))
        return holders if len(holders) == 2 and first_holder not in holders else None

    first_holder.freeze()
    new_holders = cluster.wait_until(list_new_holders, description="the regeneration")
    for worker in workers:
        worker.close()
    cluster.wait_for_status(lambda status: status["survivable_failures"] == 1)
    for node in new_holders:
        node.kill()
    cluster.wait_for_status(lambda status: status["versions"]["lost"] > 0)

    first_holder.fault_file.write_text("read error")
    first_holder.resume()
    first_holder.wait_for_state("up")
    time.sleep(4)
    first_holder.fault_file.unlink(missing_ok=True)
    client = first_holder.connect()

    def read_output():
        with contextlib.suppress(rostrum.LostError, rostrum.UnavailableError):
            return bytes(client.get(info.name, info.version, timeout=5).data)

    is_intact = cluster.wait_until(read_output, 90, "the version to return") == input_data * 3
    assert is_intact
