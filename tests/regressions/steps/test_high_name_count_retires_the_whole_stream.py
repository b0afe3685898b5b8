"""With too high a `name_count`, every version stays retained."""

import pytest

from client_programs import run_system_script
from consumer_groups import GROUP, begin_field_run, list_live_versions, put_steps

STEP_COUNT = 20
RANK_COUNT = 2
TRAINER = f"""
from rostrum.torch import StreamDataset

dataset = StreamDataset(client, "field/*", {GROUP!r}, complete_steps=True)
version_count = 0
for batch_id, batch in dataset.load_batches():
    version_count += len(batch)
    dataset.commit([batch_id])
print(version_count)
"""


def consume_steps(cluster, **options):
    client = cluster.connect()
    version_count = 0
    with client.subscribe_steps("field", GROUP, **options) as subscription:
        for step in subscription:
            version_count += len(step.names)
            step.ack()
    return version_count


def consume_steps_collectively(cluster):
    return consume_steps(cluster, reader=(0, 1))


def consume_samples(cluster):
    return int(run_system_script(cluster, "torch", TRAINER))


CONSUMERS = [consume_steps, consume_steps_collectively, consume_samples]


def check_no_version_retires_unread(cluster, consume_stream, name_count):
    client = cluster.connect()
    put_steps(client, begin_field_run(client, name_count), range(STEP_COUNT), RANK_COUNT)
    client.close_stream("field")
    received_count = consume_stream(cluster)
    live_count = len(list_live_versions(client))
    assert received_count + live_count == STEP_COUNT * RANK_COUNT


@pytest.mark.parametrize("consume_stream", CONSUMERS)
def test_versions_are_received_or_stay_retained(start_cluster, consume_stream):
    check_no_version_retires_unread(start_cluster(3), consume_stream, RANK_COUNT + 1)
