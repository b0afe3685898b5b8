"""`up` does not report a space as ready that has resumed in too few racks for a put."""

import pytest

from diskless_site import DISKLESS_OPTIONS, NODE_OPTIONS, allocate_hosts, clear_ram, put_objects

pytestmark = pytest.mark.parametrize("site", [7], indirect=True)

UP_COMMAND = f"rostrum up --slurm {NODE_OPTIONS} {DISKLESS_OPTIONS}"


def check_resume(site, host_list):
    site.start_slurm(rack_count=3)  # h1, h4 and h7 are in rack0.
    allocate_hosts(site, "h1,h2,h3")(UP_COMMAND)
    put_objects(site, 10)
    site.login.run("rostrum", "down")
    clear_ram(site)
    up_result = allocate_hosts(site, host_list)(UP_COMMAND, check=False)
    if up_result.returncode != 0:
        assert "rack" in up_result.stderr  # A refusal that names the cause is correct too.
        return
    put_result = site.login.run_script("rostrum put --timeout 15 data/0 hosts", check=False)
    assert put_result.returncode == 0, (
        f"`up` has succeeded with {up_result.stdout!r}, but a put fails: {put_result.stderr}"
    )


def test_space_that_up_calls_ready_accepts_a_put(site):
    check_resume(site, "h1,h4,h7")
