"""The ranks of `rostrum run` get its variables in a job with an export list."""

from harness import EXECUTABLE
from virtual_hosts import NODE_OPTIONS

SCRIPT = f"""{EXECUTABLE} up --slurm {NODE_OPTIONS}
    srun -N1 -n1 {EXECUTABLE} put plain/0 hosts --step 1
    {EXECUTABLE} run --stream field --name-count 1 --attempts 2 -- \
        srun -N1 -n1 {EXECUTABLE} put field/0 hosts --step 1 2> errors || true"""


def check_rank_can_put(site, export_prefix):
    site.start_slurm(rack_count=3)
    variables = f"{export_prefix}PATH,SLURM_CONF,ROSTRUM_SPACE={site.directory}/space"
    site.submit_job(f"--nodes=4 --exclusive --no-kill --export={variables}", SCRIPT)
    result = site.login.run("rostrum", "stat", "field/0", check=False)
    assert result.returncode == 0, (site.directory / "errors").read_text()


def test_ranks_get_the_run_with_an_export_list(site):
    check_rank_can_put(site, export_prefix="")
