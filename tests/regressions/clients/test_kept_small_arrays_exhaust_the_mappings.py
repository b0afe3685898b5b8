"""A loop that keeps one number of each object fails after about 21,800 objects.

Trigger: no fault. `energies.append(client.get(name).data["energy"])`, for objects of 2 MiB or more.
The process refers to 174 kB when its gets begin to fail with "reserve 4194304 bytes of address
space: Cannot allocate memory". It then has 240 MB resident and 175 MB of page tables.

Cause: CreateArrayOwners (src/client/memory/array_owners.cc) frees only the pages of the released
arrays. The kept array still owns the object's whole region from AllocatePrivateMemory
(memory_region.cc), which takes three mappings: the guard, the huge pages and the tail with
MADV_NOHUGEPAGE. The default vm.max_map_count is 65,530, and there is no fallback to the heap.
"""

from pathlib import Path

import pytest

from client_programs import run_script

SCRIPT = """
    import json, sys
    import numpy as np
    import rostrum

    arguments = json.loads(sys.argv[1])
    client = rostrum.connect(node="n0")
    name = arguments["stream"] + "/0"
    client.put(name, {"positions": np.zeros(2**18), "energy": 1.5})
    energies, error = [], None
    try:
        while len(energies) < arguments["object_count"]:
            energy = client.get(name).data["energy"]
            energies.append(energy.copy() if arguments["copies_energy"] else energy)
    except (rostrum.Error, MemoryError) as caught:
        error = repr(caught)
    kept_count = len(energies)
    del energies[:100]
    print(json.dumps([kept_count, error]))
"""


def check_kept_energies(cluster, stream, copies_energy):
    if int(Path("/proc/sys/vm/max_map_count").read_text()) > 65530:
        pytest.skip("needs the default vm.max_map_count")
    kept_count, error = run_script(
        cluster, SCRIPT, timeout=280, stream=stream, object_count=23000, copies_energy=copies_energy
    )
    assert error is None, f"a get failed while the process kept {kept_count} numbers: {error}"


@pytest.mark.xfail(strict=False)
def test_process_can_keep_one_number_of_each_object(shared_cluster, stream):
    check_kept_energies(shared_cluster, stream, copies_energy=False)
