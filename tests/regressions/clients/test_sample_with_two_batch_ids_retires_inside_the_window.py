"""A sample that is committed under two batch ids fills the window twice, and retires inside it.

Trigger: a loop commits after every second epoch, so each sample has an id from both epochs. With 8
samples and `window=8`, all 8 retire at that commit, and the later replay batches lack them.

Cause: SampleTable.record_commit (python/rostrum/_sample_table.py) inserts a key once for each id,
and SampleTable._trim_window acknowledges it when its first entry leaves.
"""

import numpy as np
import pytest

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


@pytest.mark.xfail(strict=False)
def test_samples_in_the_window_stay_after_a_commit_of_two_epochs(start_cluster):
    assert count_retained_samples(start_cluster, epoch_count=2) == SAMPLE_COUNT
