"""Consumes and describes the events of subscriptions."""

import concurrent.futures
import contextlib


def drain_events(subscription, idle_timeout=2, should_ack=False):
    """Return the events that arrive until `subscription` is idle for `idle_timeout` seconds."""
    events = []
    while (event := subscription.poll(idle_timeout)) is not None:
        events.append(event)
        if should_ack:
            event.ack()
    return events


@contextlib.contextmanager
def run_consumer(client, pattern, **subscribe_options):
    """Acknowledge each event of a subscription at once, on a thread, within the block."""

    def acknowledge_events(subscription):
        for event in subscription:
            event.ack()

    with (
        concurrent.futures.ThreadPoolExecutor() as pool,
        client.subscribe(pattern, **subscribe_options) as subscription,
    ):
        pool.submit(acknowledge_events, subscription)
        yield


def list_events(client, stream, group):
    """Describe all that `group` would receive from a closed stream."""
    events = []
    with client.subscribe([stream, f"{stream}/*"], group=group) as subscription:
        for event in subscription:
            details = event.object and (
                event.object.step,
                event.object.checksum,
                event.object.attrs,
            )
            events.append((event.name, event.version, event.last_version, event.kind, details))
    return sorted(events)


def describe_events(events):
    return [(event.kind, event.name, event.version, event.step) for event in events]


def collect_steps(events):
    """Return the (name, step) pairs that a consumer keeps if it follows docs/runs.md."""
    collected = set()
    for event in events:
        if event.kind == "data":
            collected.add((event.name, event.step))
        elif event.kind == "rollback":
            collected = {
                pair for pair in collected if event.step is not None and pair[1] <= event.step
            }
    return collected
