"""`up --slurm` refuses a Slurm before 22.05, where its nodes would block the job's other steps."""

import os

import pytest

from harness import run_cli

# Stands in for squeue, scontrol and srun in a job of three hosts. It starts no task.
SLURM_SCRIPT = """#!/bin/sh
case "${0##*/} $*" in
  squeue*) echo "1 1 h[1-3]" ;;
  "scontrol show hostnames"*) echo h1 h2 h3 ;;
  "srun --version") echo "$TEST_SLURM_VERSION" ;;
  srun*) echo "a step was requested" >&2; exit 1 ;;
esac
"""


@pytest.mark.parametrize(
    ("version", "overlap", "message"),
    [
        ("slurm-wlm 21.08.5", "", "before Slurm 22.05"),
        ("slurm 21.08.8-2", "1", "a step was requested"),
        ("slurm 22.05.8", "", "a step was requested"),
    ],
)
def test_up_requests_no_step_that_would_block_others(tmp_path, version, overlap, message):
    for name in ("squeue", "scontrol", "srun"):
        (tmp_path / name).write_text(SLURM_SCRIPT)
        (tmp_path / name).chmod(0o700)
    environment = os.environ | {
        "PATH": f"{tmp_path}:{os.environ['PATH']}",
        "SLURM_JOB_ID": "1",
        "SLURM_OVERLAP": overlap,
        "TEST_SLURM_VERSION": version,
    }
    result = run_cli("up", "--slurm", f"--space={tmp_path}/space", env=environment, check=False)
    assert message in result.stderr
