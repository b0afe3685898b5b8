"""A process can keep one array of any number of objects without running out of mappings."""

import pytest

from client_programs import run_script

SCRIPT = """
    import json, sys
    from pathlib import Path
    import numpy as np
    import rostrum

    arguments = json.loads(sys.argv[1])
    client = rostrum.connect(node="n0")
    name = arguments["stream"] + "/0"
    client.put(name, {"positions": np.zeros(2**18), "kept": np.ones(arguments["length"])})
    arrays, mapping_counts = [], []
    for count in (arguments["first_count"], 300):
        arrays += [client.get(name).data["kept"] for _ in range(count)]
        mapping_counts.append(Path("/proc/self/maps").read_text().count("\\n"))
    assert all(array.all() for array in arrays)
    print(mapping_counts[1] - mapping_counts[0])
"""


# A small array is copied out of its object. The objects of larger ones move to the heap.
@pytest.mark.parametrize(("length", "first_count"), [(1, 10), (2048, 4200)])
def test_kept_arrays_take_no_further_mappings(shared_cluster, stream, length, first_count):
    arguments = {"stream": stream, "length": length, "first_count": first_count}
    assert run_script(shared_cluster, SCRIPT, **arguments) < 100
