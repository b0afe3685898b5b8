"""One kept array keeps its whole dict resident if the other arrays have under 16 KiB each.

Trigger: no fault. Each object has 1,000 arrays of 12 kB, such as one for each molecule or patch,
and the reader keeps one array of each of 40 objects. It holds 0.5 MB, and has 460 MB resident.

Cause: CreateArrayOwners (src/client/memory/array_owners.cc) gives an array below
kMinReleasedArrayBytes no owner of its own, and discards each released array's pages separately.
Adjacent released arrays are never merged into one range.
"""

import numpy as np
import pytest

from resident_memory import measure_resident_growth

OBJECT_BYTES = 12_000_000

SCRIPT = """
    arrays = [client.get(arguments["name"]).data["patch_7"] for _ in range(40)]
"""


def check_resident_set(cluster, stream, array_count):
    array = np.ones(OBJECT_BYTES // array_count, "u1")
    cluster.connect().put(f"{stream}/0", {f"patch_{index}": array for index in range(array_count)})
    growth = measure_resident_growth(cluster, SCRIPT, name=f"{stream}/0")
    assert growth < 100, f"the process refers to {40 * array.nbytes} bytes, and has {growth} MiB"


@pytest.mark.xfail(strict=False)
def test_resident_set_follows_the_kept_arrays(shared_cluster, stream):
    check_resident_set(shared_cluster, stream, array_count=1000)
