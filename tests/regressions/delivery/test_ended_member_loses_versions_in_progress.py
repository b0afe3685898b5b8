"""An ended member keeps its versions in progress through a reopening, and takes no others."""

import time

import pytest

pytestmark = pytest.mark.tmpfs


def list_repeated_versions(start_cluster, reopens_stream):
    cluster = start_cluster(3)
    producer = cluster.connect("n0")
    producer.create_stream("frame", until_consumed=["analysis"])
    producer.put("frame/0", b"first job")
    producer.close_stream("frame")
    first = cluster.connect("n1").subscribe("frame/*", group="analysis")
    events = list(first)
    assert len(events) == 1
    if reopens_stream:
        producer.reopen_stream("frame")
        producer.put("frame/1", b"second job")
    time.sleep(0.5)
    second = cluster.connect("n2").subscribe("frame/*", group="analysis")
    return [
        event.version for event in iter(lambda: second.poll(2), None) if event.name == "frame/0"
    ]


def test_version_goes_to_one_member(start_cluster):
    assert list_repeated_versions(start_cluster, reopens_stream=True) == []


def test_other_names_go_to_the_new_member(start_cluster):
    cluster = start_cluster(3, failure_timeout="40s")
    producer = cluster.connect("n0")
    producer.create_stream("frame", until_consumed=["analysis"])
    producer.put("frame/0", b"first job")
    producer.close_stream("frame")
    first = cluster.connect("n1").subscribe("frame/*", group="analysis")
    [first_event] = first
    producer.reopen_stream("frame")
    for index in range(9):
        producer.put(f"frame/{index}", b"second job")
    second = cluster.connect("n2").subscribe("frame/*", group="analysis")
    assert {second.poll(30).name for _ in range(8)} == {f"frame/{index}" for index in range(1, 9)}
    assert second.poll(1) is None
    first_event.ack()
    event = second.poll(30)
    assert (event.name, event.version) == ("frame/0", 2)
