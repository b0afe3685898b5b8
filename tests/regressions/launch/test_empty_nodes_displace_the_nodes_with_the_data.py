"""A node that has missed `down` does not make `up` replace the others with empty nodes."""

import time

import pytest

from diskless_site import (
    DISKLESS_OPTIONS,
    clear_ram,
    get_host,
    list_read_errors,
    put_objects,
    start_space,
)
from harness import wait_until

pytestmark = pytest.mark.parametrize("site", [6], indirect=True)

NEW_HOSTS = ["h4", "h5", "h6"]
OPTIONS = f"{DISKLESS_OPTIONS} --timeout 12"


def check_resume(site, has_failed_up):
    ssh_command = site.start_ssh()
    start_space(site, ssh_command, ["h1", "h2", "h3"])
    put_objects(site, 20)
    site.set_link_state(get_host(site, "h3"), "down")
    site.login.run("rostrum", "down")
    site.set_link_state(get_host(site, "h3"), "up")
    time.sleep(3)
    if has_failed_up:
        start_space(site, ssh_command, NEW_HOSTS, OPTIONS, check=False)
    site.login.run("rostrum", "down", check=False)
    get_host(site, "h3").run("rostrum", "node", "--stop", check=False)
    wait_until(lambda: not any(site.count_nodes()))
    clear_ram(site)

    result = start_space(site, ssh_command, NEW_HOSTS, DISKLESS_OPTIONS, check=False)
    assert result.returncode == 0, f"no node runs, but `up` does not resume: {result.stderr}"
    assert list_read_errors(site, 20) == []


def test_up_resumes_after_a_failed_up(site):
    check_resume(site, has_failed_up=True)
