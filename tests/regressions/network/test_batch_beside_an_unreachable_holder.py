"""A TCP client that cannot reach one holder must not wait for it again for each object."""

import os

import pytest

from network_faults import remove_last_node


@pytest.mark.tmpfs
def test_get_many_avoids_a_holder_whose_download_has_stalled(create_cluster, shape_network):
    # Each trial of the holder takes 3 s. Four threads would need minutes for its share of the keys.
    cluster = create_cluster(5, failure_timeout="30s", ram="128MB")
    network = shape_network(cluster)
    client_host = remove_last_node(cluster)
    holder = cluster.start().nodes[-1]
    writer = network.connect(holder)
    payload = os.urandom(70_000)  # Too large for a message.
    names = [f"sample/{index}" for index in range(600)]
    for name in names:
        writer.put_async(name, payload)
    writer.flush()

    network.block_traffic([holder], [client_host])
    with network.enter_host(client_host):
        objects = cluster.connect("n0", shared_memory=False).get_many(names)
    assert all(item.data == payload for item in objects)
