"""A damaged chunk is sent again by itself, so a large transfer finishes on a faulty network."""

import os

import pytest

from harness import run_program

# Only chunks fill such packets, and the virtual adapters do not verify TCP's checksum.
DAMAGE_RULES = """table ip damage {
  chain damage {
    type filter hook postrouting priority 0
    meta l4proto tcp meta length gt 30000 numgen inc mod 50 == 0 @th,1600,32 set 0x55555555 counter
  }
}
"""


@pytest.mark.tmpfs
def test_upload_and_replication_finish_although_many_chunks_are_damaged(
    create_cluster, shape_network
):
    cluster = create_cluster(3, ram="128MB")
    network = shape_network(cluster)
    client = cluster.start().connect("n0", shared_memory=False)
    payload = os.urandom(30_000_000)
    run_program("nft", "-f", "-", input=DAMAGE_RULES)
    info = client.put("snapshot", payload, timeout=60)
    assert "counter packets 0 " not in run_program("nft", "list", "table", "ip", "damage").stdout
    for holder in cluster.get_holders(info):
        assert network.connect(holder).get("snapshot").data == payload
