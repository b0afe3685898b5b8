"""A node stays reachable by its name after a replacement has been refused."""

import json

from harness import wait_until


def start_node(host, name):
    options = f"--name {name} --ram 16MB --disk 64MB --data-dir data-{host.name}"
    host.start_daemon("rostrum", "node", *options.split())


def check_node_is_reachable(site, starts_replacement):
    *hosts, spare_host = site.hosts
    site.login.run("rostrum", "create", "--failure-domain=node")
    for index, host in enumerate(hosts):
        start_node(host, f"n{index}")
    site.login.run("rostrum", "init", "--expect-nodes=3")
    (pid,) = hosts[2].list_node_pids()
    spare_log = site.directory / f"{spare_host.name}.log"

    hosts[2].run_script(f"kill -STOP {pid}")
    if starts_replacement:
        start_node(spare_host, "n2")
        wait_until(lambda: "listening" in spare_log.read_text())
    hosts[2].run_script(f"kill -CONT {pid}")
    wait_until(lambda: sum(site.count_nodes()) == 3)
    wait_until(
        lambda: not json.loads(site.login.run("rostrum", "status", "--json").stdout)["problems"]
    )

    result = site.login.run("rostrum", "status", "--node=n2", "--timeout=20", check=False)
    assert result.returncode == 0, f"nodes per host: {site.count_nodes()}; {result.stderr}"


def test_node_is_reachable_after_a_refused_replacement(site):
    check_node_is_reachable(site, starts_replacement=True)


def test_node_restores_a_contact_that_a_killed_replacement_has_left(start_cluster):
    cluster = start_cluster(3, failure_timeout="1s")
    path = cluster.space / "contacts" / "n2"
    contact = json.loads(path.read_text())
    path.write_text(json.dumps(contact | {"socket_name": "replacement"}))
    wait_until(lambda: json.loads(path.read_text()) == contact)
