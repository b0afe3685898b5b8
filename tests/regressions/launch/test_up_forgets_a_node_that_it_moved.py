"""`up` remembers a node that it has moved to the host of a drained or dead one."""

import pytest

from diskless_site import clear_ram, kill_nodes, list_hosts_by_node, put_objects, start_space
from harness import wait_until

pytestmark = pytest.mark.parametrize("site", [7], indirect=True)


def resume_without_node_h4(site, hosts, is_drained):
    ssh_command = site.start_ssh()
    start_space(site, ssh_command, ["h1", "h2", "h3", "h4"])
    put_objects(site, 10)
    if is_drained:
        site.login.run("rostrum", "drain", "h4")
    else:
        kill_nodes(site, "h4")
        wait_until(lambda: "1 dead" in site.login.run("rostrum", "status").stdout)
    site.login.run("rostrum", "down")
    clear_ram(site)
    start_space(site, ssh_command, hosts)
    assert sorted(list_hosts_by_node(site).values()) == sorted(hosts)


def check_that_up_restarts_a_node(site, hosts):
    resume_without_node_h4(site, hosts, is_drained=True)
    kill_nodes(site, hosts[0])
    output = site.login.run("rostrum", "up").stdout
    assert sum(site.count_nodes()) == 3, f"`up` has not restarted the node on {hosts[0]}: {output}"


def check_that_up_changes_nothing(site, hosts):
    resume_without_node_h4(site, hosts, is_drained=False)
    node_counts = site.count_nodes()
    site.login.run("rostrum", "up")
    assert site.count_nodes() == node_counts, "`up` has started a second node on one host"


def test_up_restarts_a_moved_node(site):
    check_that_up_restarts_a_node(site, ["h4", "h5", "h6"])


def test_repeated_up_starts_no_second_node_on_a_host(site):
    check_that_up_changes_nothing(site, ["h4", "h5", "h6"])
