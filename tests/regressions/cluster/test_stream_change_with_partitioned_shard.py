"""A stream change does not succeed while a shard that may serve other nodes is cut off."""

import contextlib

import pytest

import rostrum
from versions import put_to_shard


class PartitionedSpace:
    """Nine nodes, of which `minority` is a majority of one shard's voters."""

    def __init__(self, create_cluster, shape_network):
        self.cluster = create_cluster(9, ram="32MB")
        self.network = shape_network(self.cluster)
        status = self.cluster.start().get_status()
        controller_voters = set(status["controller"]["voters"])
        shard = min(status["shards"], key=lambda entry: len(controller_voters & {*entry["voters"]}))
        names = sorted(shard["voters"], key=lambda name: name in controller_voters)[:3]
        self.shard_id = shard["id"]
        self.minority = [self.cluster.get_node(name) for name in names]
        self.majority = [node for node in self.cluster.nodes if node not in self.minority]
        self.minority_client = self.network.connect(self.minority[0])
        self.majority_client = self.network.connect(self.majority[0])
        self.majority_client.create_stream("snapshot", until_consumed=["analysis"])
        self.name = put_to_shard(self.cluster, self.majority_client, "snapshot", self.shard_id)

    @contextlib.contextmanager
    def partition_network(self):
        self.network.block_traffic(self.minority, self.majority)
        self.network.block_traffic(self.majority, self.minority)
        self.cluster.wait_until(lambda: self.count_nodes("dead") == len(self.minority))
        yield
        self.network.heal_partitions()
        self.cluster.wait_until(lambda: self.count_nodes("up") == len(self.cluster.nodes))
        self.cluster.wait_for_status(lambda status: status["survivable_failures"] == 1)
        self.majority_client.create_stream("barrier")  # Every shard has the newest map afterwards.

    def count_nodes(self, state):
        with self.network.enter_host(self.majority[0]):
            status = self.cluster.get_status(self.majority[0].name, check=False)
        return status and sum(node["state"] == state for node in status["nodes"])


@pytest.fixture
def space(create_cluster, shape_network):
    return PartitionedSpace(create_cluster, shape_network)


def test_stream_changes_need_every_shard(space):
    client = space.majority_client
    with space.partition_network():
        with pytest.raises(rostrum.UnavailableError):
            client.update_stream("snapshot", add_groups=["training"], timeout=2)
        with pytest.raises(rostrum.UnavailableError):
            client.close_stream("snapshot", timeout=2)
        with pytest.raises(rostrum.UnavailableError):
            client.delete_stream("snapshot", timeout=2)
    client.delete_stream("snapshot")
