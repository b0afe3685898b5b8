"""A sample that is committed under two batch ids enters the window once."""

import numpy as np

from client_programs import run_system_script
from consumer_groups import GROUP, list_live_versions

SAMPLE_COUNT = 8
SCRIPT = """
from rostrum.torch import StreamDataset

dataset = StreamDataset(client, "sample/*", {group!r}, window={sample_count})
batches = dataset.load_batches(batch_size=4, idle_timeout=0.5)
dataset.commit([batch_id for _ in range({epoch_count}) for batch_id, _ in batches])
"""


def count_retained_samples(start_cluster, epoch_count):
    cluster = start_cluster(3)
    client = cluster.connect()
    client.create_stream("sample", until_consumed=[GROUP])
    for index in range(SAMPLE_COUNT):
        client.put("sample/0", np.array([index]))
    script = SCRIPT.format(group=GROUP, sample_count=SAMPLE_COUNT, epoch_count=epoch_count)
    run_system_script(cluster, "torch", script)
    return len(list_live_versions(client, "sample/*"))


def test_samples_in_the_window_stay_after_a_commit_of_two_epochs(start_cluster):
    assert count_retained_samples(start_cluster, epoch_count=2) == SAMPLE_COUNT
