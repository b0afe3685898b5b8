"""A host gets a node although the node with its name has been drained on another host."""

import pytest

from diskless_site import list_hosts_by_node, start_space
from harness import wait_until

pytestmark = pytest.mark.parametrize("site", [6], indirect=True)


def resume_space(site, ssh_command, hosts):
    site.login.run("rostrum", "down")
    wait_until(lambda: not any(site.count_nodes()))
    start_space(site, ssh_command, hosts)


def list_hosts_after_growth(site, added_host):
    ssh_command = site.start_ssh()
    start_space(site, ssh_command, ["h1", "h2", "h3", "h4"])
    resume_space(site, ssh_command, ["h2", "h3", "h4", "h5"])
    assert list_hosts_by_node(site)["h1"] == "h5"
    site.login.run("rostrum", "drain", "h1")
    resume_space(site, ssh_command, ["h2", "h3", "h5"])
    start_space(site, ssh_command, ["h2", "h3", "h5", added_host])
    return sorted(list_hosts_by_node(site).values())


def test_former_host_of_a_drained_node_gets_a_node(site):
    assert list_hosts_after_growth(site, "h1") == ["h1", "h2", "h3", "h5"]
