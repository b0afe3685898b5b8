"""A forked child's nack of the parent's event does not succeed without effect."""

import multiprocessing

import pytest

import rostrum
from consumer_groups import GROUP, PATTERN, start_queue_cluster

pytestmark = pytest.mark.filterwarnings("ignore:.*multi-threaded.*:DeprecationWarning")
REFUSAL_EXIT_CODE = 3


def call_event_method(event, method_name):
    try:
        getattr(event, method_name)()
    except rostrum.InvalidArgumentError:
        raise SystemExit(REFUSAL_EXIT_CODE) from None


def poll_after_call_in_child(start_cluster, method_name):
    """Return the child's exit code, and the parent's next event."""
    client = start_queue_cluster(start_cluster).connect()
    client.put("task/0", b"x")
    client.put("task/1", b"x")
    with client.subscribe(PATTERN, group=GROUP, max_in_flight=1) as subscription:
        arguments = (subscription.poll(30), method_name)
        child = multiprocessing.get_context("fork").Process(
            target=call_event_method, args=arguments
        )
        child.start()
        child.join()
        return child.exitcode, subscription.poll(10)


def test_nack_in_a_child_takes_effect_or_is_refused(start_cluster):
    exit_code, event = poll_after_call_in_child(start_cluster, "nack")
    assert exit_code in (0, REFUSAL_EXIT_CODE)
    assert event is not None or exit_code == REFUSAL_EXIT_CODE, "the nack succeeded without effect"
