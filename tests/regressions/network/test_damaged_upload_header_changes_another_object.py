"""A damaged object id in an upload's chunk header changes no other object.

Object ids are consecutive, so the flipped bit names the open `allocate` of another client.
"""

import numpy as np
import pytest

from harness import capture_error, run_program

OBJECT_BYTES = 1_500_000  # One connection, and chunks of 256 KiB.
ALLOCATED_VALUE = 0xAA
UPLOADED_VALUE = 0x55

# The TCP header has 32 bytes. A BulkHeader has its type (3 is kWriteChunk) at offset 0, the counter
# of the object id at 16, and chunk_index at 24. Chunk 0 would overwrite the array's header, which
# makes the acknowledged version unreadable. The virtual adapters do not verify TCP's checksum.
DAMAGE_RULES = """table ip damage {
  chain damage {
    type filter hook postrouting priority 0
    meta l4proto tcp meta length gt 1000 @th,256,32 0x03000000 @th,448,8 != 0 \
      limit rate 1/day burst 1 packets @th,384,8 set @th,384,8 ^ 1 counter
  }
}
"""


def run_puts(create_cluster, shape_network):
    """Return the counts of foreign bytes in the allocated objects, and the uploads' errors."""
    cluster = create_cluster(3, ram="128MB")
    network = shape_network(cluster)
    cluster.start()
    producer = network.connect(cluster.nodes[0])
    uploader = cluster.connect("n0", shared_memory=False)
    upload = bytes([UPLOADED_VALUE]) * OBJECT_BYTES
    foreign_byte_counts, errors = [], []
    # A round uses three ids, so the allocation's counter is even in one of the two rounds.
    for index in range(2):
        uploader.put("upload/first", upload)
        with producer.allocate(f"field/{index}", (OBJECT_BYTES,), "u1") as writer:
            writer.data[:] = ALLOCATED_VALUE
            run_program("nft", "-f", "-", input=DAMAGE_RULES)
            errors.append(capture_error(uploader.put, f"upload/{index}", upload, timeout=10))
            table = run_program("nft", "list", "table", "ip", "damage").stdout
            assert "counter packets 1 " in table, table
            run_program("nft", "delete", "table", "ip", "damage")
        data = network.connect(cluster.nodes[2]).get(f"field/{index}").data
        foreign_byte_counts.append(int(np.count_nonzero(data != ALLOCATED_VALUE)))
    return foreign_byte_counts, [error for error in errors if error]


@pytest.mark.tmpfs
def test_damaged_upload_header_changes_no_other_object(create_cluster, shape_network):
    foreign_byte_counts, errors = run_puts(create_cluster, shape_network)
    print(foreign_byte_counts, errors)
    assert foreign_byte_counts == [0, 0], "an acknowledged version has bytes of another object"
    assert not errors, "an upload did not repeat its damaged chunk"
