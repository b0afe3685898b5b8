"""A task that is nacked while another member has it comes back when that member leaves."""

import time

import pytest

from unshared_hosts import poll_until


def run_scenario(start_cluster, pauses_node, **options):
    cluster = start_cluster(4)
    producer = cluster.connect("n2")
    producer.create_stream("task", until_consumed=["workers"])
    first = cluster.connect("n0").subscribe("task/*", group="workers", **options)
    producer.put("task/0", b"input")
    first_event = poll_until(first, 20)
    assert first_event is not None
    second = cluster.connect("n1").subscribe("task/*", group="workers", **options)

    if pauses_node:
        cluster.get_node("n0").freeze()
        second_event = poll_until(second, 3)
        cluster.get_node("n0").resume()
        cluster.wait_for_status(lambda status: not status["problems"])
        time.sleep(1)
        first_event.nack()
    else:
        first_event.nack()
        second_event = poll_until(second, 20)
    assert second_event is not None
    second.close()
    producer.close_stream("task")

    event = poll_until(first, 30)
    backlog = producer.list_unacknowledged("task/*", "workers").ranges
    assert event is not None, (
        f"the only member has nacked the task, and did not receive it again: "
        f"backlog={backlog}, ended={first.ended}, problems={cluster.get_status()['problems']}"
    )
    assert (event.name, event.version) == ("task/0", 1)


@pytest.mark.parametrize("options", [{}, {"max_deliveries": 5}], ids=["default", "max_deliveries"])
def test_nacked_task_returns_when_the_other_member_leaves(start_cluster, options):
    run_scenario(start_cluster, pauses_node=True, **options)
