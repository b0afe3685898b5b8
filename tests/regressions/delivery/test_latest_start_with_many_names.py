"""A subscription starts at the latest versions of more names than fit in one frame."""


def test_latest_subscription_starts_with_many_names(start_cluster):
    client = start_cluster(3, shards=1, ram="128MB", failure_timeout="20s").connect()
    client.create_stream("sample", keep_last=1)
    for _ in range(2):
        for index in range(70_000):
            client.put_async(f"sample/{index}".ljust(1000, "x"), b"data")
    client.flush()
    with client.subscribe("sample/*", start="latest") as subscription:
        assert subscription.poll(60).version == 2
