"""Released copies stay resident for as long as the process gets an object at least once a second.

Trigger: no fault. The process releases 470 MB of small copies, and goes on with five small gets a
second, as any running consumer does.

Cause: HeapTrimmer::RecordRelease (src/client/memory/memory_region.cc) calls ScheduleCleanup at each
release while the bytes are below their peak, and each call postpones the cleanup by a second
(idle_cleanup.cc). So malloc_trim runs only once the process is idle.
"""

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
    initial_megabytes = read_resident_megabytes()
    samples = [client.get(arguments["name"]) for _ in range(8000)]
    del samples[:-1]
    for _ in range(50):
        if arguments["continues_gets"]:
            client.get(arguments["name"])
        time.sleep(0.2)
    print(read_resident_megabytes() - initial_megabytes)
"""


def check_resident_set(cluster, stream, continues_gets):
    cluster.connect().put(f"{stream}/0", np.ones(60_000, "u1"))
    growth = run_script(cluster, SCRIPT, name=f"{stream}/0", continues_gets=continues_gets)
    assert growth < 100, f"10 s after the release, the process holds 60 kB and has {growth} MiB"


@pytest.mark.xfail(strict=False)
def test_resident_set_shrinks_beside_further_gets(shared_cluster, stream):
    check_resident_set(shared_cluster, stream, continues_gets=True)
