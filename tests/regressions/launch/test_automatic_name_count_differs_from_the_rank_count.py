"""With --name-count auto, each name has one rank, or `rostrum run` refuses the job."""

import pytest

from virtual_hosts import MPI_VARIABLES, NODE_OPTIONS

PLAIN_JOB = "--nodes=4 --exclusive --ntasks-per-node=1"
HETEROGENEOUS_JOB = "--nodes=1 --exclusive : --nodes=3 --exclusive"


def check_rank_count(site, job_options, launcher):
    site.start_slurm(rack_count=3)
    site.submit_job(
        job_options,
        f"rostrum up --slurm {NODE_OPTIONS}; SLURM_WAIT=0 {MPI_VARIABLES} rostrum run --stream a "
        f"--name-count auto --ranks-per-host 2 -- {launcher} "
        "sh -c 'echo $ROSTRUM_NAME_COUNT' > counts.txt || touch refused",
    )
    counts = (site.directory / "counts.txt").read_text().split()
    is_refused = (site.directory / "refused").exists() and not counts  # That is correct too.
    assert is_refused or counts == ["8"] * 8, f"{len(counts)} ranks ran for {counts[:1]} names"


@pytest.mark.parametrize(
    ("job_options", "launcher"),
    [
        (HETEROGENEOUS_JOB, "srun --het-group=0,1"),
        (PLAIN_JOB, "mpirun --allow-run-as-root --bind-to none"),
    ],
    ids=["heterogeneous", "mpirun"],
)
def test_each_name_has_one_rank(site, job_options, launcher):
    check_rank_count(site, job_options, launcher)
