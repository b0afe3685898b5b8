"""A client's resident set follows the bytes that its caller holds."""

import pytest

from client_programs import run_script

PRELUDE = """
import json, os, sys, time
from pathlib import Path
import numpy as np
import rostrum

def read_resident_megabytes():
    return int(Path("/proc/self/statm").read_text().split()[1]) * os.sysconf("SC_PAGESIZE") / 1e6

def get_growth():
    return read_resident_megabytes() - initial_megabytes

def wait_until_growth_is_below(megabytes):
    deadline = time.monotonic() + 30
    while get_growth() >= megabytes:
        assert time.monotonic() < deadline, f"{get_growth()} MB are resident"
        time.sleep(0.05)

client = rostrum.connect()
client.delete_stream("data")
buffer = np.ones(100_000_000, "u1")
initial_megabytes = read_resident_megabytes()
"""
CASES = {
    "stream": """
for index in range(20):
    client.put("data/0", buffer[:10_000_000])
    assert get_growth() < 80
for index in range(20):
    client.get("data/0", index + 1, out=buffer[:10_000_000])
    assert get_growth() < 80
""",
    "views": """
client.put("data/0", buffer)
view = client.get("data/0", copy=False).data
assert view.all() and get_growth() < 120
del view
""",
    "copy": """
client.put("data/0", buffer)
copy = client.get("data/0").data
assert get_growth() < 120
del copy
""",
    "small_copies": """
client.put("data/0", buffer[:100_000])
copies, survivors = [], []
for index in range(2000):
    copies.append(client.get("data/0").data)
    survivors.append(bytes(600))  # They keep the heap from shrinking.
copies.clear()
""",
    "writer": """
with client.allocate("data/0", buffer.shape, "u1") as writer:
    writer.data[:] = 1
    assert get_growth() < 120
assert writer.data.all() and get_growth() < 120
del writer
""",
    "one_array_of_each_dict": """
for size, count in [(20_000_000, 8), (500_000, 100)]:
    arrays = {"x": buffer[:size], "id": np.arange(3000), "v": buffer[:size]}
    client.put("data/0", arrays)
    for copy in (True, False):
        kept_arrays = [client.get("data/0", copy=copy).data["id"] for _ in range(count)]
        kept_arrays += [version.data["id"] for version in client.get_many(["data/0"] * count, copy)]
        wait_until_growth_is_below(20)
        assert all(np.array_equal(array, arrays["id"]) for array in kept_arrays)
""",
    "forked_child": """
client.put("data/0", buffer)
client.get("data/0")
if os.fork() == 0:
    client.get("data/0")
    wait_until_growth_is_below(20)
    os._exit(0)
assert os.wait()[1] == 0
""",
}


@pytest.mark.parametrize("options", [{}, {"no_huge_pages": True}], ids=["huge", "small"])
def test_resident_set_follows_the_held_bytes(start_cluster, options):
    cluster = start_cluster(1, tolerated_failures=0, ram="400MB", **options)
    for name, case in CASES.items():
        script = PRELUDE + case + f"wait_until_growth_is_below(20)\nprint('\"{name}\"')"
        assert run_script(cluster, script) == name
