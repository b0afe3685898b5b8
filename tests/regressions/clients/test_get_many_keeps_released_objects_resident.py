"""The small objects of `get_many` stay resident after their release, without a time limit.

Trigger: no fault. A client with a local node reads objects of up to 64 KiB with `get_many`, as
both datasets do, and keeps 1% of them. It holds 5 MB, and has 460 MB resident. With none kept, 183
MB stayed.

Cause: BatchGet::CopyFromArena (src/client/get/batch_get.cc) allocates with
make_shared_for_overwrite instead of AllocatePrivateMemory, so HeapTrimmer (memory_region.cc) does
not count those bytes and never calls malloc_trim.
"""

import numpy as np
import pytest

from resident_memory import measure_resident_growth

NAME_COUNT = 200

SCRIPT = """
    keys = [f"{arguments['stream']}/{index % arguments['name_count']}" for index in range(8000)]
    if arguments["uses_get_many"]:
        samples = client.get_many(keys)
    else:
        samples = [client.get(key) for key in keys]
    samples = samples[::100]
"""


def check_resident_set(cluster, stream, uses_get_many):
    client = cluster.connect()
    for index in range(NAME_COUNT):
        client.put(f"{stream}/{index}", np.ones(60_000, "u1"))
    growth = measure_resident_growth(
        cluster, SCRIPT, stream=stream, name_count=NAME_COUNT, uses_get_many=uses_get_many
    )
    assert growth < 100, f"the process refers to 5 MB, but has grown by {growth} MiB"


@pytest.mark.xfail(strict=False)
def test_resident_set_follows_the_kept_objects(shared_cluster, stream):
    check_resident_set(shared_cluster, stream, uses_get_many=True)
