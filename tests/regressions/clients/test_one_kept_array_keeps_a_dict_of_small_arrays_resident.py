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


def test_kept_arrays_keep_their_values(shared_cluster, stream):
    client, generator = shared_cluster.connect(), np.random.default_rng(0)
    kept_pairs = []
    for array_count in [2, 5, 50, 300] * 5:
        sizes = generator.choice([0, 8, 3000, 16_383, 16_384, 100_000], array_count)
        data = {f"a{i}": generator.integers(1, 256, size, "u1") for i, size in enumerate(sizes)}
        client.put(f"{stream}/0", data)
        arrays = client.get(f"{stream}/0").data  # It frees the pages of the previous version.
        kept_pairs += [(arrays[key], data[key]) for key in data if generator.random() < 0.3]
        del arrays
        client.retire_all(f"{stream}/*")
    assert all(np.array_equal(*pair) for pair in kept_pairs)
