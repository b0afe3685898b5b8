"""On Slurm 21.08, no plain `srun` of the job can start after `rostrum up --slurm`.

Trigger: Slurm before 22.05, as in Ubuntu 22.04. ROSTRUM_TEST_OLD_SLURM is the prefix of such an
installation; the result is from the tag slurm-21-08-8-2.

Cause: MakeSrunCommand (src/launch/slurm.cc) passes --overlap --whole. Before 22.05, --overlap only
lets a step use the CPUs of others (srun(1)), and its own CPUs and memory count as taken. So the
node's step takes the whole host, and the user's srun waits until the job's time limit.
"""

import os
from pathlib import Path

import pytest

from virtual_hosts import NODE_OPTIONS, VirtualHost

OLD_SLURM_PREFIX = os.environ.get("ROSTRUM_TEST_OLD_SLURM")

pytestmark = pytest.mark.skipif(not OLD_SLURM_PREFIX, reason="needs ROSTRUM_TEST_OLD_SLURM")


@pytest.fixture
def run_in_job(monkeypatch, request):
    prefix = Path(OLD_SLURM_PREFIX)
    start_daemon = VirtualHost.start_daemon
    monkeypatch.setenv("PATH", f"{prefix / 'bin'}:{os.environ['PATH']}")
    monkeypatch.setattr(
        VirtualHost,
        "start_daemon",
        lambda host, path, *arguments: start_daemon(
            host, prefix / "sbin" / Path(path).name, *arguments
        ),
    )
    site = request.getfixturevalue("site")
    site.start_slurm(rack_count=3)
    return site.allocate_job()


def check_step(run_in_job):
    result = run_in_job("srun --immediate=15 --wait=0 hostname", check=False)
    assert len(result.stdout.split()) == 128, f"the step has not got every core: {result.stderr}"


@pytest.mark.xfail(strict=False)
def test_step_uses_every_core_beside_the_nodes(run_in_job):
    result = run_in_job(f"rostrum up --slurm {NODE_OPTIONS}", check=False)
    assert result.returncode == 0 or "22.05" in result.stderr  # A clear refusal is correct too.
    check_step(run_in_job)
