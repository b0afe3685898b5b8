"""A nack takes effect after its task has gone to another member and come back."""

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
        assert poll_until(second, 3) is not None
        cluster.get_node("n0").resume()
        cluster.wait_for_status(lambda status: not status["problems"])
    time.sleep(1)
    second.close()
    time.sleep(1)
    first_event.nack()

    event = poll_until(first, 20)
    assert event is not None, (
        "the only member has nacked the task, and did not receive it again in 20 s: "
        f"problems={cluster.get_status()['problems']}\n"
        f"{cluster.run_cli('group', 'show', 'workers').stdout}"
    )
    assert (event.name, event.version) == ("task/0", 1)


@pytest.mark.parametrize("options", [{}, {"max_in_flight": 1}], ids=["default", "max_in_flight"])
def test_nack_repeats_a_task_that_has_returned(start_cluster, options):
    run_scenario(start_cluster, pauses_node=True, **options)
