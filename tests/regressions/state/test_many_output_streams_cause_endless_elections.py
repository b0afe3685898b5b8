"""A shard with 350,000 outputs under names like "KEY/energy" never keeps a leader again.

Trigger: a consumer puts its outputs with `event.sequence`, to names whose first component differs
for each item, or that have no slash. Then the shard's leader is killed, if it still has one: a
snapshot's pause usually starts the same elections earlier, without any fault.

Cause: RunTable::CountCommit adds a StreamRuns entry for each such stream. At the start of a term,
the constructors of FloorSweeper, RunParticipant and RunCoordinator (src/directory/runs/leader) each
visit all entries, at about 2 us in all for each, within one step of the consensus loop. That
outlasts the election timeout of 400 ms, so the other voters elect the next leader, which does the
same. No request is served, so nothing can delete the streams either.
"""

import collections
import hashlib
import time

import pytest

import rostrum
from harness import capture_error
from large_spaces import (
    MAX_PENDING_PUT_COUNT,
    count_elections,
    receive_event_sequence,
    run_processes,
)

pytestmark = pytest.mark.tmpfs

OUTPUT_COUNT = 350_000
PRODUCER_COUNT = 3


def check_shard_survives_a_failure(start_cluster, name_format):
    cluster = start_cluster(5, ram="256MB", shards=1)
    client = cluster.connect()
    client.put("model/weights", b"weights")
    sequence = receive_event_sequence(client)

    def put_outputs(producer_index):
        producer = rostrum.connect(cluster.space, node=f"n{producer_index}")
        futures = collections.deque()
        for index in range(producer_index, OUTPUT_COUNT, PRODUCER_COUNT):
            name = name_format.format(key=hashlib.sha256(str(index).encode()).hexdigest())
            futures.append(producer.put_async(name, b"x", sequence=sequence, timeout=10))
            # An error means that the elections have begun without a fault.
            if len(futures) >= MAX_PENDING_PUT_COUNT and capture_error(futures.popleft().result):
                break
        for future in futures:
            capture_error(future.result)

    run_processes(PRODUCER_COUNT, put_outputs)
    if leader := cluster.get_status()["shards"][0]["leader"]:
        cluster.get_node(leader).kill()
    election_count = count_elections(cluster)
    time.sleep(10)

    error = capture_error(client.get, "model/weights", timeout=30)
    report = (
        f"{count_elections(cluster) - election_count} elections; killed leader: {leader}; {error}"
    )
    print(report)
    assert error is None, report


@pytest.mark.xfail(strict=False)
def test_shard_with_a_stream_per_output_elects_a_leader(start_cluster):
    check_shard_survives_a_failure(start_cluster, "{key}/energy")
