"""A process that is refused a running node's name leaves that node's record alone."""

import pytest

from virtual_hosts import NODE_OPTIONS

pytestmark = pytest.mark.parametrize("site", [3], indirect=True)


def check_node_stops(site, starts_duplicate):
    command = f"rostrum node {NODE_OPTIONS} --listen eth0"
    site.login.run_script("mkdir data other-disk; mount --bind other-disk data; rostrum create")
    for number, host in enumerate(site.hosts, start=1):
        host.run_script(f"{command} --name n{number} --detach")
    site.login.run_script("rostrum init --expect-nodes 3")
    if starts_duplicate:
        assert site.login.run_script(f"{command} --name n1", check=False, timeout=60).returncode
    result = site.hosts[0].run_script("rostrum node --stop --name n1", check=False)
    assert (result.returncode, site.hosts[0].list_node_pids()) == (0, []), result.stderr


def test_node_stops_after_a_refused_duplicate(site):
    check_node_stops(site, starts_duplicate=True)
