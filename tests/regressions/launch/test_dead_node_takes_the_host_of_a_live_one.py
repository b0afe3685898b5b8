"""After SIGKILL, `up` gives the hosts to the live members, and not to a replaced node."""

import json

import pytest

from diskless_site import DISKLESS_OPTIONS, clear_ram, get_host, kill_nodes, start_space
from harness import wait_until

pytestmark = pytest.mark.parametrize("site", [9], indirect=True)

LAST_NODES = ["h1", "h2", "h3", "h5"]


def check_resumed_nodes(site, ends_with_sigkill):
    ssh_command = site.start_ssh()
    start_space(site, ssh_command, ["h1", "h2", "h3", "h4"])
    get_host(site, "h4").run("rostrum", "node", "--stop")
    wait_until(lambda: "1 dead" in site.login.run("rostrum", "status").stdout)
    start_space(site, ssh_command, LAST_NODES)
    members_path = site.directory / "space/members.json"
    wait_until(lambda: "h5" in json.loads(members_path.read_text())["live_names"])
    if ends_with_sigkill:
        kill_nodes(site, *LAST_NODES)
    else:
        site.login.run("rostrum", "down")
    clear_ram(site)

    options = f"{DISKLESS_OPTIONS} --timeout 15"
    result = start_space(site, ssh_command, ["h6", "h7", "h8", "h9"], options, check=False)

    def list_directories():
        return [host.run("ls", "/run/data", check=False).stdout for host in site.hosts[5:]]

    wait_until(lambda: all(list_directories()))
    directories = list_directories()
    assert sorted(name.split(".")[0] for name in directories) == LAST_NODES, result.stderr


def test_nodes_that_ran_last_get_the_hosts(site):
    check_resumed_nodes(site, ends_with_sigkill=True)
