"""A shard without a live version refuses every put, because retired outputs are not reclaimed.

Trigger: outputs that have an `event.sequence`, and a name without a slash, such as "result_17".
There is no fault.

Cause: RunTable::CountCommit (src/directory/runs/state/run_table.cc) sets StreamRuns::is_derived,
which adds an entry of 1.1 KB for the put's stream. A name without a slash is a stream of its own,
and Catalog::ReclaimName does not remove the entry.
"""

import pytest

import rostrum

# isort: split
from derived_outputs import make_event_sequence

OUTPUT_COUNT = 10_000


def put_and_retire_outputs(start_cluster, separator):
    cluster = start_cluster(3, shards=1, shard_memory="4MiB")
    client = cluster.connect("n0")
    sequence = make_event_sequence(client)
    client.retire("task/0", 1)
    for index in range(OUTPUT_COUNT):
        name = f"result{separator}{index}"
        try:
            client.put(name, b"output", sequence=sequence, timeout=20)
        except rostrum.BackpressureError as error:
            pytest.fail(f"put {index} is refused although every version has retired: {error}")
        client.retire(name, 1)


@pytest.mark.xfail(strict=False)
@pytest.mark.tmpfs
def test_retired_outputs_leave_capacity_for_puts(start_cluster):
    put_and_retire_outputs(start_cluster, "_")
