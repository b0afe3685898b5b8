"""`up --slurm` ignores the variables that the user has set for other Slurm commands."""

from virtual_hosts import NODE_OPTIONS


def check_nodes_start(site, variables):
    site.start_slurm(rack_count=3)
    site.allocate_job()(f"{variables} rostrum up --slurm {NODE_OPTIONS}")
    assert site.count_nodes() == [1, 1, 1, 1]


def test_up_ignores_the_variables(site):
    check_nodes_start(site, "SQUEUE_PARTITION=gpu SQUEUE_ACCOUNT=b SLURM_EXACT=1")
