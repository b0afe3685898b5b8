"""Subscribers read a spilled backlog at about the rate of the hard disks."""

import concurrent.futures
import time

import pytest

from storage_loads import LABEL_NAMES, start_with_spilled_labels

READS_PER_SECOND = 200
WARM_UP_SECONDS = 10
MEASURED_SECONDS = 30


def count_events(client, names):
    """Return the number of events in the MEASURED_SECONDS after the warm-up."""
    start_time = time.monotonic() + WARM_UP_SECONDS
    event_count = 0
    with client.subscribe(names) as subscription:
        while time.monotonic() < start_time + MEASURED_SECONDS:
            event = subscription.poll(1)
            event_count += event is not None and time.monotonic() > start_time
    return event_count


def check_backlog_is_delivered(create_cluster, subscriber_count):
    cluster = start_with_spilled_labels(create_cluster, READS_PER_SECOND)
    clients = [cluster.nodes[index % 3].connect() for index in range(subscriber_count)]
    name_lists = [LABEL_NAMES[index::subscriber_count] for index in range(subscriber_count)]
    with concurrent.futures.ThreadPoolExecutor(subscriber_count) as executor:
        event_count = sum(executor.map(count_events, clients, name_lists))
    assert event_count > READS_PER_SECOND * MEASURED_SECONDS / 2, (
        f"{subscriber_count} subscribers received {event_count} events in {MEASURED_SECONDS} s, in "
        f"which the disks can read {3 * READS_PER_SECOND * MEASURED_SECONDS} objects"
    )


@pytest.mark.large
def test_many_subscribers_receive_a_spilled_backlog(create_cluster):
    check_backlog_is_delivered(create_cluster, subscriber_count=24)
