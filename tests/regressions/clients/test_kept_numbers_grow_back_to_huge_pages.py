"""The kernel may not collapse the pages around a kept array into a huge page again."""

import numpy as np
import pytest

from client_programs import run_script

SCRIPT = """
    import json, re, sys
    from pathlib import Path
    import rostrum

    name = json.loads(sys.argv[1])["name"]
    client = rostrum.connect(node="n0")
    array = client.get(name).data["kept"]
    client.get(name)  # It frees the pages of the released array.
    mappings = Path("/proc/self/smaps").read_text()
    for start, end, flags in re.findall(r"(?ms)^(\\w+)-(\\w+) .*?^VmFlags:(.*?)$", mappings):
        if int(start, 16) <= array.ctypes.data < int(end, 16):
            print(json.dumps(flags.split()))
"""


@pytest.mark.parametrize("length", [1, 2048])
def test_memory_of_a_kept_array_is_not_advised_as_huge(shared_cluster, stream, length):
    data = {"kept": np.ones(length), "positions": np.ones(600_000)}
    shared_cluster.connect().put(f"{stream}/0", data)
    assert "hg" not in run_script(shared_cluster, SCRIPT, name=f"{stream}/0")
