"""A repeated `up` leaves the nodes of the failed one on their hosts, and starts the others."""

import pytest

from diskless_site import list_read_errors, put_objects, start_space
from harness import wait_until

pytestmark = pytest.mark.parametrize("site", [6], indirect=True)

OBJECT_COUNT = 10


def repeat_up(site, hosts):
    ssh_command = site.start_ssh()
    start_space(site, ssh_command, ["h1", "h2", "h3"])
    put_objects(site, OBJECT_COUNT)
    site.login.run("rostrum", "down")
    wait_until(lambda: not any(site.count_nodes()))
    assert start_space(site, ssh_command, ["h4"], "--timeout 4", check=False).returncode != 0
    wait_until((site.directory / "space/contacts-by-host/h4/h1").exists)
    result = start_space(site, ssh_command, hosts, "--timeout 60", check=False)
    assert site.count_nodes() == [int(host.name in hosts) for host in site.hosts], result.stderr
    assert result.returncode == 0, result.stderr
    assert list_read_errors(site, OBJECT_COUNT) == []


def test_repeated_up_adds_former_hosts(site):
    repeat_up(site, ["h4", "h1", "h2"])
