"""A nack keeps the buffered repeats of the earlier versions of its name."""

import time

from unshared_hosts import poll_until


def list_skipped_versions(client, version_count, polls_before_last_nack):
    stream = f"task{version_count}"
    client.create_stream(stream, until_consumed=["workers"])
    for _ in range(version_count):
        client.put(f"{stream}/0", b"input")
    with client.subscribe(f"{stream}/*", group="workers") as subscription:
        time.sleep(0.3)
        failed_events = [poll_until(subscription, 10) for _ in range(version_count)]
        for event in failed_events[:-1]:
            event.nack()
        repeated_events = [poll_until(subscription, 10)] if polls_before_last_nack else []
        failed_events[-1].nack()
        client.close_stream(stream)
        for event in repeated_events:
            event.ack()
        while event := poll_until(subscription, 10):
            repeated_events.append(event)
            event.ack()
        assert subscription.ended
    return sorted(set(range(1, version_count + 1)) - {event.version for event in repeated_events})


def run_scenario(start_cluster, polls_before_last_nack):
    client = start_cluster(3).connect("n0")
    # The effect depends on how the node divides the events into replies, so several counts run.
    skipped_by_count = {
        version_count: versions
        for version_count in range(3, 17)
        if (versions := list_skipped_versions(client, version_count, polls_before_last_nack))
    }
    assert not skipped_by_count, (
        f"the subscription ended without repeating these nacked versions: {skipped_by_count}"
    )


def test_every_nacked_version_is_delivered_again(start_cluster):
    run_scenario(start_cluster, polls_before_last_nack=True)
