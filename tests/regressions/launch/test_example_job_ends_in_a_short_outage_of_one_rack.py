"""The example Slurm job outlasts a short outage of one rack."""

import time

import pytest

from harness import SOURCE_DIRECTORY, wait_until
from virtual_hosts import NODE_OPTIONS

OUTAGE_SECONDS = 15
RANK_COUNT = 5
RANK_PROGRAM = """#!/usr/bin/env python
import itertools, os, time
from pathlib import Path

import rostrum

rank = os.environ["SLURM_PROCID"]
client = rostrum.connect()
for step in itertools.count(int(os.environ.get("ROSTRUM_START_STEP", 0)) + 1):
    client.put(f"snapshot/{rank}", b"state", step=step)
    Path(f"progress-{rank}").touch()
    time.sleep(0.2)
"""

pytestmark = pytest.mark.parametrize("site", [RANK_COUNT + 1], indirect=True)


def count_running_ranks_after_outage(site, host_indexes):
    site.start_slurm(rack_count=3)
    program = site.directory / "simulation"
    program.write_text(RANK_PROGRAM)
    program.chmod(0o755)
    script = SOURCE_DIRECTORY / "examples/slurm/campaign.sbatch"
    site.login.run_script(
        f"UP_OPTIONS='{NODE_OPTIONS}' SLURM_WAIT=0 sbatch --nodes={len(site.hosts)} "
        f"{script} {RANK_COUNT} --cpus-per-task=32 {program}"
    )

    def list_progress_files():
        return list(site.directory.glob("progress-*"))

    wait_until(lambda: len(list_progress_files()) == RANK_COUNT)
    for index in host_indexes:
        site.set_link_state(site.hosts[index], "down")
    time.sleep(OUTAGE_SECONDS)
    for index in host_indexes:
        site.set_link_state(site.hosts[index], "up")
    time.sleep(5)
    for path in list_progress_files():
        path.unlink()
    deadline = time.monotonic() + 90
    while len(list_progress_files()) < RANK_COUNT and time.monotonic() < deadline:
        time.sleep(0.2)
    return len(list_progress_files())


def test_stage_continues_after_an_outage_of_one_rack(site):
    assert count_running_ranks_after_outage(site, host_indexes=[2, 5]) == RANK_COUNT, (
        "every host is back and nothing is lost, but rostrum run has given up"
    )
