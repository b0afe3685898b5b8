"""The ranks of `rostrum run -- srun` get its variables in spite of SRUN_EXPORT_ENV."""

from virtual_hosts import NODE_OPTIONS


def check_rank_environment(site, variable):
    site.start_slurm(rack_count=3)
    run_in_job = site.allocate_job()
    run_in_job(f"rostrum up --slurm {NODE_OPTIONS}")
    result = run_in_job(
        f"{variable}=PATH,ROSTRUM_SPACE rostrum run --stream a --name-count 1 -- "
        "srun --nodes=1 --ntasks=1 /bin/sh -c 'echo run=$ROSTRUM_RUN'"
    )
    assert result.stdout == "run=a:1\n", "the rank has not got ROSTRUM_RUN"


def test_rank_gets_the_run_with_srun_export_env(site):
    check_rank_environment(site, "SRUN_EXPORT_ENV")
