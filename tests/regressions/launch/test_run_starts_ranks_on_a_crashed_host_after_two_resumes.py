"""`rostrum run` finds the hosts of nodes that a resume has moved."""

import pytest

from diskless_site import DISKLESS_OPTIONS, NODE_OPTIONS, allocate_hosts, clear_ram, get_host
from harness import wait_until

pytestmark = pytest.mark.parametrize("site", [7], indirect=True)

RUN_COMMAND = "timeout 25 rostrum run --stream a --name-count auto --attempts 1 --"


def resume_twice(site, last_host):
    """Return the function that runs a script in the third job, on h4, h5, h6 and `last_host`."""
    site.start_slurm(rack_count=1)
    for host_list in ["h1,h2,h3", "h4,h5,h6", f"h4,h5,h6,{last_host}"]:
        if host_list != "h1,h2,h3":
            site.login.run("rostrum", "down")
            clear_ram(site)
        run_in_job = allocate_hosts(site, host_list)
        run_in_job(f"rostrum up --slurm {NODE_OPTIONS} {DISKLESS_OPTIONS}")
    return run_in_job


def check_hostfile(site, last_host):
    run_in_job = resume_twice(site, last_host)
    hosts = run_in_job(f"{RUN_COMMAND} sh -c 'cat $ROSTRUM_HOSTFILE'").stdout.split()
    assert sorted(hosts) == sorted(["h4", "h5", "h6", last_host])


def check_stage_after_a_crash(site, last_host):
    run_in_job = resume_twice(site, last_host)
    site.crash_host(get_host(site, "h4"))
    wait_until(lambda: "1 dead" in site.login.run("rostrum", "status", check=False).stdout)
    result = run_in_job(f"{RUN_COMMAND} srun hostname", check=False)
    assert (result.returncode, sorted(result.stdout.split())) == (
        0,
        sorted(["h5", "h6", last_host]),
    ), f"the stage has not run on the three healthy hosts: {result.stderr}"


def test_hostfile_has_every_host_whose_node_answers(site):
    check_hostfile(site, "h1")


def test_stage_avoids_the_crashed_host(site):
    check_stage_after_a_crash(site, "h1")
