"""Each kept number of a large dict grows back to 2 MiB of resident memory in an idle process.

Trigger: no fault, and the kernel's default settings of khugepaged. The process keeps one number of
each of 200 objects of 4.8 MB. Its resident set is right after a second, and then grows by 16 MiB
every 10 s, which is 5.6 GiB an hour, towards 2 MiB for each number.

Cause: MapAnonymousPages (src/client/memory/memory_region.cc) sets MADV_HUGEPAGE, and DiscardPages
leaves it set. The header's page stays, and with max_ptes_none=511 khugepaged collapses a block that
has one page into a whole huge page.
"""

from pathlib import Path

import numpy as np
import pytest

from client_programs import run_script

SCRIPT = """
    import json, sys, time
    import rostrum

    def read_resident_megabytes():
        with open("/proc/self/status") as status:
            return next(int(line.split()[1]) for line in status if line.startswith("VmRSS")) // 1024

    arguments = json.loads(sys.argv[1])
    client = rostrum.connect(node="n0")
    energies = [client.get(arguments["name"]).data["energy"] for _ in range(200)]
    if arguments["copies_energies"]:
        energies = [energy.copy() for energy in energies]
    time.sleep(3)
    initial_megabytes = read_resident_megabytes()
    time.sleep(50)
    print(read_resident_megabytes() - initial_megabytes)
"""


def check_resident_set(cluster, stream, copies_energies):
    setting = Path("/sys/kernel/mm/transparent_hugepage/enabled")
    if not setting.exists() or "[never]" in setting.read_text():
        pytest.skip("needs transparent huge pages")
    cluster.connect().put(f"{stream}/0", {"energy": 1.5, "positions": np.ones(600_000)})
    growth = run_script(cluster, SCRIPT, name=f"{stream}/0", copies_energies=copies_energies)
    assert growth < 10, f"the idle process holds 200 numbers, and grew by {growth} MiB in 50 s"


@pytest.mark.xfail(strict=False)
def test_idle_process_does_not_grow(shared_cluster, stream):
    check_resident_set(shared_cluster, stream, copies_energies=False)
