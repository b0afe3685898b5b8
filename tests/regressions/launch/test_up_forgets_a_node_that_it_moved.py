"""After a resume on other hosts, `up` exits with 0 without restarting a dead node.

Trigger: with --spill-dir, the node of host h4 is drained or dies. After `down`, the next allocation
has h4 again, which gets the node of an absent host.

Cause: ChooseNodeNames (src/launch/remote_space.cc) stores the assignment with std::map::insert,
which keeps the host's earlier entry h4 -> "h4". The next `up` therefore takes h4 for the drained
node and skips it, or starts the long-dead node beside the moved one, with a second --ram.
"""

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


@pytest.mark.xfail(strict=False)
def test_up_restarts_a_moved_node(site):
    check_that_up_restarts_a_node(site, ["h4", "h5", "h6"])


@pytest.mark.xfail(strict=False)
def test_repeated_up_starts_no_second_node_on_a_host(site):
    check_that_up_changes_nothing(site, ["h4", "h5", "h6"])
