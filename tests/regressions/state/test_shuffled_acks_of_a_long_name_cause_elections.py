"""Shuffled acknowledgements of one long name do not block the consensus loops."""

import random
import re

import pytest

VERSION_COUNT = 400_000
MAX_STEP_MILLISECONDS = 100

pytestmark = [pytest.mark.tmpfs, pytest.mark.large]


def check_acks_do_not_block_nodes(start_cluster, is_shuffled):
    cluster = start_cluster(3, ram="128MB")
    client = cluster.connect()
    client.create_stream("sample", until_consumed=["training"])
    for _ in range(VERSION_COUNT):
        client.put_async("sample/0", b"")
    client.flush()
    epoch = client.list_unacknowledged("sample/absent", "training").epoch
    keys = [("sample/0", version) for version in range(1, VERSION_COUNT + 1)]
    if is_shuffled:
        random.Random(0).shuffle(keys)
    log_offsets = {node: len(node.read_log()) for node in cluster.nodes}

    client.ack_ranges(keys[: VERSION_COUNT // 2], "training", epoch, timeout=120)

    logs = "".join(node.read_log()[offset:] for node, offset in log_offsets.items())
    step_times = re.findall(r"consensus loop took \d+ ms, with (\d+) ms of CPU", logs)
    longest_step = max(map(int, step_times), default=0)
    election_count = logs.count("leading group")
    assert longest_step <= MAX_STEP_MILLISECONDS, f"with {election_count} elections"


def test_shuffled_acks_do_not_block_nodes(start_cluster):
    check_acks_do_not_block_nodes(start_cluster, is_shuffled=True)
