"""An ended member keeps its versions in progress through a reopening, and takes no others."""


def test_version_goes_to_one_member(start_cluster):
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
