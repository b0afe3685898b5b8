"""Of a name's held versions, `ack_timeout` parks only the first."""

import json

from harness import wait_until

NAME_COUNT = 8


def test_only_the_first_version_is_parked(start_cluster):
    cluster = start_cluster(3, ram="64MB")
    client = cluster.connect()
    client.create_stream("task", until_consumed=["workers"])
    names = [f"task/{index}" for index in range(NAME_COUNT)]
    for name in names * 2:
        client.put(name, b"x")
    options = {"group": "workers", "ack_timeout": 4, "max_deliveries": 1}
    subscriptions = [client.subscribe(name, **options) for name in names]
    for subscription in subscriptions:
        assert [subscription.poll(30).version for _ in range(2)] == [1, 2]

    def list_parked_versions():
        group = json.loads(cluster.run_cli("group", "show", "workers", "--json").stdout)
        return [entry["version"] for entry in group["parked"]]

    wait_until(lambda: list_parked_versions().count(1) == NAME_COUNT)
    assert list_parked_versions() == [1] * NAME_COUNT
