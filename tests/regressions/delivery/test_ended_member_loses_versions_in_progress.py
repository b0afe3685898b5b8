"""An ended member keeps its versions in progress through a reopening."""

import time

import pytest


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


@pytest.mark.xfail(reason="an ended member leaves at its next event", strict=False)
def test_version_goes_to_one_member(start_cluster):
    assert list_repeated_versions(start_cluster, reopens_stream=True) == []
