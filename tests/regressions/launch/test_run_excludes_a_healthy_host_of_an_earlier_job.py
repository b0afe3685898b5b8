"""`rostrum run` uses a host whose node was drained in an earlier job."""

import pytest

from diskless_site import DISKLESS_OPTIONS, NODE_OPTIONS, allocate_hosts, clear_ram

pytestmark = pytest.mark.parametrize("site", [5], indirect=True)

UP_COMMAND = f"rostrum up --slurm {NODE_OPTIONS} {DISKLESS_OPTIONS}"


def check_next_job(site, hosts):
    site.start_slurm(rack_count=1)
    allocate_hosts(site, "h1,h2,h3,h4")(f"{UP_COMMAND}; rostrum drain h4; rostrum down")
    clear_ram(site)
    run_in_job = allocate_hosts(site, ",".join(hosts))
    run_in_job(UP_COMMAND)
    result = run_in_job(
        "rostrum run --stream a --name-count 4 -- srun --ntasks=4 --cpus-per-task=32 hostname",
        check=False,
    )
    assert sorted(result.stdout.split()) == hosts, f"no host has failed, but: {result.stderr}"


def test_stage_uses_a_host_whose_node_an_earlier_job_drained(site):
    check_next_job(site, ["h1", "h2", "h3", "h4"])
