"""The exporter reports no sum that lacks a shard."""

import itertools
import subprocess
import urllib.request

from harness import EXECUTABLE, spawn_process

VERSION_COUNT = 200
SERIES = ("rostrum_stream_live_versions{", "rostrum_group_lag_versions{")


def fetch_metric_values(cluster):
    command = [EXECUTABLE, "metrics", "--port=0", f"--space={cluster.space}"]
    with spawn_process(command, stdout=subprocess.PIPE, text=True) as exporter:
        try:
            opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
            with opener.open(exporter.stdout.readline().split()[1], timeout=30) as response:
                lines = response.read().decode().splitlines()
        finally:
            exporter.kill()
    return {float(line.split()[-1]) for line in lines if line.startswith(SERIES)}


def start_filled_cluster(start_cluster):
    cluster = start_cluster(9, shards=8)
    with cluster.connect() as client:
        client.create_stream("data", until_consumed=["analysis"])
        for index in range(VERSION_COUNT):
            client.put(f"data/{index}", b"x")
    return cluster


def test_the_counts_do_not_fall_while_a_shard_is_unavailable(start_cluster):
    cluster = start_filled_cluster(start_cluster)
    shards = cluster.get_status()["shards"]
    majority = min(
        itertools.combinations(shards[0]["voters"], 3),
        key=lambda names: sum(set(names) <= set(shard["voters"]) for shard in shards),
    )
    for name in majority:
        cluster.get_node(name).kill()
    cluster.wait_for_status(lambda status: not status["shards"][0]["leader"])
    assert fetch_metric_values(cluster) <= {VERSION_COUNT}
