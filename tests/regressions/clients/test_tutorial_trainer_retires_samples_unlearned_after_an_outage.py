"""After a network outage of 15 s, the tutorial's trainer retires samples that it has not learned.

Trigger: two of six hosts are cut off for 15 s while the trainer has a backlog. No process fails and
no byte is lost. The trainer is started again afterwards, as in the next job.

Cause: trainer.py in docs/tutorial.md. It acknowledges `lost` events silently, and records only the
highest learned version of each name. The returned versions reach the group's next subscription,
where `event.version > last_versions[...]` is false, so `event.ack()` retires them unlearned.
"""

import time

import numpy as np
import pytest

from manual_programs import (
    create_tutorial_streams,
    start_program,
    wait_until_protected,
    write_tutorial_programs,
)
from network_faults import block_both_directions

OUTAGE_SECONDS = 15
MAX_TRAINER_START_COUNT = 3


def train_through_outage(create_cluster, shape_network, directory, has_outage):
    """Return the sum of the squared temperatures of the samples that the model has learned."""
    cluster = create_cluster(6, ram="32MB")
    network = shape_network(cluster)
    cluster.start()
    client = cluster.connect()
    create_tutorial_streams(client)
    write_tutorial_programs(directory)
    assert start_program(cluster, directory, "producer.py", 0, 20).wait(60) == 0
    client.close_stream("snapshot")
    assert start_program(cluster, directory, "analysis.py").wait(60) == 0

    cut_nodes = cluster.get_holders(client.stat("energy/0", version=1))
    other_nodes = [node for node in cluster.nodes if node not in cut_nodes]
    write_tutorial_programs(directory, other_nodes[0])
    client.reopen_stream("snapshot")
    if has_outage:
        block_both_directions(network, cut_nodes, other_nodes)
    with network.enter_host(other_nodes[0]):
        trainer = start_program(cluster, directory, "trainer.py")
        time.sleep(OUTAGE_SECONDS if has_outage else 1)
        network.heal_partitions()
    wait_until_protected(cluster)
    # One further step ensures that each name has a learned version above its lost ones.
    assert start_program(cluster, directory, "producer.py", 20, 21).wait(60) == 0
    client.close_stream("snapshot")
    assert start_program(cluster, directory, "analysis.py").wait(60) == 0
    client.close_stream("energy")
    trainer.wait(60)

    for _ in range(MAX_TRAINER_START_COUNT):
        start_program(cluster, directory, "trainer.py").wait(60)
    assert list(client.list_versions("energy/*")) == [], "samples remain for a later trainer"
    return client.get("model").data[1]


EXPECTED_SUM = 2 * np.sum((1 + np.arange(21) / 10) ** 2)


@pytest.mark.xfail(strict=False)
def test_trainer_learns_every_sample_that_retires(create_cluster, shape_network, tmp_path):
    learned_sum = train_through_outage(create_cluster, shape_network, tmp_path, has_outage=True)
    assert learned_sum == pytest.approx(EXPECTED_SUM), (
        "all 42 samples have retired, but the model has not learned from each exactly once"
    )
