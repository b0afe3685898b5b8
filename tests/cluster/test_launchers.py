"""`rostrum up --hostfile` against sshd, and `rostrum down` across hosts."""

import pytest

from harness import wait_until
from virtual_hosts import SUBNETS

HOSTFILE = "h1 a\nh2 b\nh3 c\nh4 d"


def start_with_hostfile(site, ssh_command, text, *arguments, check=True):
    (site.directory / "hostfile").write_text(text)
    options = ["--hostfile", "hostfile", "--ssh", ssh_command, *arguments]
    return site.login.run("rostrum", "up", "--ram=16MB", *options, check=check)


def test_hostfile_space_uses_the_chosen_network_and_resumes(site):
    hostfile = "# rack A\r\nh1 a\r\nh2\ta\r\n\r\nh3 b slots=32\r\nh4 c\r\nh1 a"
    data_directory = "it's $(data)"
    start_with_hostfile(
        site, site.start_ssh(), hostfile, "--listen=ib0", "--data-dir", data_directory
    )
    nodes = site.list_nodes()
    assert [(node["host"], node["rack"]) for node in nodes] == [
        ("h1", "a"),
        ("h2", "a"),
        ("h3", "b"),
        ("h4", "c"),
    ]
    assert all(node["address"].startswith(SUBNETS["ib0"]) for node in nodes)
    assert len(list((site.directory / data_directory).iterdir())) == 4
    assert "198.18.1.2 to 198.18.1.5 (ib0)" in site.hosts[0].run("rostrum", "status").stdout

    site.login.run_script("ip link set eth0 down; head -c 3000000 /dev/urandom > input")
    site.hosts[0].run_script("rostrum put a input")
    site.login.run_script("rostrum get a -o - | cmp input; rostrum down; ip link set eth0 up")
    wait_until(lambda: site.count_nodes() == [0, 0, 0, 0])
    site.login.run_script("rostrum up; rostrum up; rostrum get a -o - | cmp input")
    assert site.count_nodes() == [1, 1, 1, 1]
    assert site.login.run_script("rostrum down --discard").stderr == ""
    assert list((site.directory / data_directory).iterdir()) == []


def test_hostfile_failure_names_the_hosts_and_stops_the_others(site):
    ssh_command = site.start_ssh()
    site.hosts[1].run_script("ip link delete ib0")
    result = start_with_hostfile(
        site,
        ssh_command,
        "h1\nh2\nh3\nlogin",
        f"--listen={SUBNETS['ib0']}.0/24",
        "--data-dir=data",
        check=False,
    )
    assert result.returncode == 7
    for expected in ("h2, login failed to start", "eth0", "Connection refused"):
        assert expected in result.stderr
    assert site.count_nodes() == [0, 0, 0, 0]


def test_a_failed_up_leaves_restarted_nodes_running(site):
    start_with_hostfile(site, site.start_ssh(), HOSTFILE, "--data-dir=data")
    site.put_objects()
    for host in site.hosts[1:]:
        host.run("rostrum", "node", "--stop")
    site.crash_host(site.hosts.pop())
    result = site.login.run("rostrum", "up", "--timeout=30", check=False)
    assert result.returncode == 7
    assert "h4 failed to start" in result.stderr
    assert site.count_nodes() == [1, 1, 1]
    site.check_objects()


def test_min_nodes_starts_a_space_without_an_unreachable_host(site):
    ssh_command = site.start_ssh()
    site.crash_host(site.hosts.pop())
    result = start_with_hostfile(site, ssh_command, HOSTFILE, "--data-dir=data", "--min-nodes=3")
    assert "Ready: 3 nodes" in result.stdout
    assert "warning: h4 failed to start" in result.stderr
    site.put_objects()
    site.check_objects()


@pytest.mark.parametrize("host_index", [0, 1], ids=["without a node", "with a node"])
def test_down_fails_on_a_host_that_is_cut_off(site, host_index):
    start_with_hostfile(site, site.start_ssh(), HOSTFILE, "--data-dir=data", "--listen=ib0")
    site.put_objects()
    host = [site.login, *site.hosts][host_index]
    result = host.run_script("ip link set ib0 down; rostrum down", check=False)
    assert (result.returncode, result.stdout) == (7, "")
    assert "h2, h3, h4" in result.stderr
    assert site.count_nodes()[1:] == [1, 1, 1]

    host.run_script("ip link set ib0 up; rostrum down; rostrum down")
    site.login.run("rostrum", "up")
    site.check_objects()
