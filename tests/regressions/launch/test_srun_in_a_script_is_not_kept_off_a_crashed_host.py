"""A script's `srun` avoids a crashed host, also with a colon in the space's path, or noexec."""

import pytest

from harness import wait_until
from virtual_hosts import NODE_OPTIONS


def check_stage_after_a_crash(site, space_name, mount_option):
    site.start_slurm(rack_count=3)
    run_in_job = site.allocate_job()
    site.login.run_script(f"mkdir scratch; mount --bind -o {mount_option} scratch scratch")
    variables = f"export ROSTRUM_SPACE=$PWD/scratch/{space_name} SLURM_WAIT=0;"
    run_in_job(f"{variables} rostrum up --slurm {NODE_OPTIONS}")
    site.crash_host(site.hosts[1])
    wait_until(lambda: "1 dead" in run_in_job(f"{variables} rostrum status", check=False).stdout)
    result = run_in_job(
        f"{variables} timeout 40 rostrum run --attempts 1 --stream a --name-count 4 -- "
        "bash -c 'srun -n4 hostname; exit'",
        check=False,
    )
    assert result.returncode == 0, f"the stage has not avoided the crashed host: {result.stderr}"


@pytest.mark.parametrize(
    ("space_name", "mount_option"),
    [("space-2027-01-10T19:44:00", "exec"), ("space", "noexec")],
    ids=["colon", "noexec"],
)
def test_script_avoids_the_crashed_host(site, space_name, mount_option):
    check_stage_after_a_crash(site, space_name, mount_option)
