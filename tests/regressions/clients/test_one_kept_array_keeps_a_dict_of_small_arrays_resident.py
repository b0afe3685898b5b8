"""One kept array keeps no other array of its dict resident, however small those are."""

import numpy as np
import pytest

from resident_memory import measure_resident_growth

SCRIPT = """
    arrays = [client.get(arguments["name"]).data[arguments["key"]] for _ in range(40)]
    assert all(array.all() for array in arrays)
"""


@pytest.mark.parametrize("key", ["patch_7", "large"])
def test_resident_set_follows_the_kept_arrays(shared_cluster, stream, key):
    patches = {f"patch_{index}": np.ones(12_000, "u1") for index in range(1000)}
    shared_cluster.connect().put(f"{stream}/0", patches | {"large": np.ones(20_000, "u1")})
    assert measure_resident_growth(shared_cluster, SCRIPT, name=f"{stream}/0", key=key) < 100
