"""`rostrum run` when the hosts of the stage and those of the space differ."""

import concurrent.futures
import os
import resource
import subprocess
import sys

import pytest

from background import start_supervisor
from harness import EXECUTABLE, run_program, wait_until
from network_faults import block_both_directions, remove_last_node
from virtual_hosts import MPI_VARIABLES, NODE_OPTIONS, start_space_on_hosts

# In run 1 it stops itself, like a rank of an MPI job that waits for another one.
RANK_PROGRAM = """
import os, pathlib, signal, sys, threading, time, rostrum
with rostrum.connect() as client:
    if sys.argv[1] != "connect":
        client.put("field/0", b"x", step=1)
    if sys.argv[1] == "get":
        for index in range(8):
            options = {"wait": True, "timeout": 300}
            threading.Thread(target=client.get, args=[f"input/{index}"], kwargs=options).start()
        time.sleep(1)
    if os.environ["ROSTRUM_RUN"] == "field:1":
        pathlib.Path("waiting").touch()
        os.kill(os.getpid(), signal.SIGSTOP)
"""


@pytest.mark.parametrize(
    "action",
    [
        "put",
        pytest.param(
            "connect",
            marks=pytest.mark.xfail(
                reason="only a put ties a host to a run", raises=AssertionError, strict=True
            ),
        ),
    ],
)
def test_death_of_a_host_without_a_node_begins_a_run(create_cluster, shape_network, action):
    cluster = create_cluster(4, failure_timeout="2s")
    network = shape_network(cluster)
    host = remove_last_node(cluster)
    cluster.start()
    command = [*host.command_prefix, sys.executable, "-c", RANK_PROGRAM, action]
    with start_supervisor(cluster, *command):
        wait_until((cluster.directory / "waiting").exists)
        network.isolate_nodes([host])
        client = cluster.connect()
        wait_until(lambda: client.get_run("field").id == 2, 30 if action == "put" else 16, "run 2")


def check_run_continues(cluster, supervisor, duration):
    with pytest.raises(subprocess.TimeoutExpired):
        supervisor.wait(duration)
    assert cluster.connect().get_run("field").id == 1


def test_paused_rank_with_a_full_receive_buffer_keeps_its_run(create_cluster, shape_network):
    cluster = create_cluster(4, failure_timeout="2s")
    shape_network(cluster)
    host = remove_last_node(cluster)
    client = cluster.start().connect()
    command = [*host.command_prefix, sys.executable, "-c", RANK_PROGRAM, "get"]
    with start_supervisor(cluster, *command) as supervisor:
        wait_until((cluster.directory / "waiting").exists)
        for index in range(8):
            client.put(f"input/{index}", os.urandom(60_000))
        check_run_continues(cluster, supervisor, 30)  # The window probes are then 13 s apart.


@pytest.mark.parametrize("has_free_descriptors", [True, False])
def test_rank_whose_link_to_its_node_is_cut_keeps_its_run(
    create_cluster, shape_network, has_free_descriptors
):
    cluster = create_cluster(4, failure_timeout="2s")
    network = shape_network(cluster)
    host = remove_last_node(cluster)
    cluster.start()
    command = [*host.command_prefix, sys.executable, "-c", RANK_PROGRAM, "put"]
    with start_supervisor(cluster, *command) as supervisor:
        wait_until((cluster.directory / "waiting").exists)
        with network.enter_host(host):
            sockets = run_program("ss", "-tnH", "state", "established").stdout
        node = next(node for node in cluster.nodes if f"{node.options['listen']}:" in sockets)
        block_both_directions(network, [host], [node])
        if not has_free_descriptors:  # The supervisor cannot create the socket of its probe.
            resource.prlimit(supervisor.pid, resource.RLIMIT_NOFILE, (3, 3))
        check_run_continues(cluster, supervisor, 16)  # A host is silent after 12 s.


def reject_new_connections(hook, match, answer):
    rule = f"{match} tcp flags & (syn|ack) == syn reject with icmpx {answer}"
    chain = f"chain c {{\n type filter hook {hook} priority 0;\n {rule}\n }}"
    run_program("nft", "-f", "-", input=f"table inet firewall {{\n {chain}\n}}\n")


@pytest.mark.parametrize("rejecting_host", ["rank", "supervisor"])
def test_only_the_icmp_error_of_the_host_is_an_answer(
    create_cluster, shape_network, rejecting_host
):
    cluster = create_cluster(4, failure_timeout="2s")
    network = shape_network(cluster)
    host = remove_last_node(cluster)
    client = cluster.start().connect()
    command = [*host.command_prefix, sys.executable, "-c", RANK_PROGRAM, "put"]
    with start_supervisor(cluster, *command) as supervisor:
        wait_until((cluster.directory / "waiting").exists)
        if rejecting_host == "rank":
            with network.enter_host(host):
                reject_new_connections("input", "", "admin-prohibited")
                sockets = run_program("ss", "-tnH", "state", "established").stdout
            node = next(node for node in cluster.nodes if f"{node.options['listen']}:" in sockets)
            block_both_directions(network, [host], [node])
            check_run_continues(cluster, supervisor, 16)  # A host is silent after 12 s.
        else:
            match = f"ip daddr {host.options['listen']}"
            reject_new_connections("output", match, "port-unreachable")
            with network.enter_host(host):
                run_program("ip", "link", "set", "eth0", "down")
            wait_until(lambda: client.get_run("field").id >= 2, 40, "run 2")


@pytest.mark.xfail(
    reason="the probes of a closed window back off", raises=AssertionError, strict=False
)
def test_death_of_the_host_of_a_paused_rank_begins_a_run(create_cluster, shape_network):
    cluster = create_cluster(4, failure_timeout="2s")
    network = shape_network(cluster)
    host = remove_last_node(cluster)
    client = cluster.start().connect()
    command = [*host.command_prefix, sys.executable, "-c", RANK_PROGRAM, "get"]
    with start_supervisor(cluster, *command) as supervisor:
        wait_until((cluster.directory / "waiting").exists)
        for index in range(8):
            client.put(f"input/{index}", os.urandom(60_000))
        check_run_continues(cluster, supervisor, 8)  # The third next probe is then 44 s away.
        with network.enter_host(host):
            run_program("ip", "link", "set", "eth0", "down")
        wait_until(lambda: client.get_run("field").id >= 2, 20, "run 2")


def test_srun_avoids_a_crashed_host_without_a_node(site):
    site.start_slurm(rack_count=3)
    run_in_job = site.allocate_job()
    site.login.run("rostrum", "create", "--failure-timeout=2s")
    for host in site.hosts[:3]:
        host.run_script(f"rostrum node --detach --listen eth0 {NODE_OPTIONS}")
    site.login.run("rostrum", "init", "--expect-nodes=3")
    (site.directory / "rank.py").write_text(RANK_PROGRAM)
    (site.directory / "rank.sh").write_text(
        f'if [ "$(hostname)" = h4 ]; then {sys.executable} rank.py put; fi'
    )
    script = f"{EXECUTABLE} run --stream field --name-count 1 --attempts 2 -- srun -n4 sh rank.sh"
    with concurrent.futures.ThreadPoolExecutor(1) as pool:
        stage = pool.submit(run_in_job, f"SLURM_WAIT=0 {script}", timeout=60)
        wait_until((site.directory / "waiting").exists)
        site.crash_host(site.hosts.pop())
        assert "run 2 of" in stage.result().stderr


def test_mpirun_gets_only_the_hosts_of_its_job(site):
    site.start_slurm(rack_count=3)
    start_space_on_hosts(site)
    site.crash_host(site.hosts.pop())
    site.login.run("scontrol", "update", "NodeName=h4", "State=DOWN", "Reason=test")
    mpirun = "mpirun --allow-run-as-root --map-by node --bind-to none -n 3 hostname"
    site.submit_job(
        "--nodelist=h1,h2 --exclusive",
        f"{MPI_VARIABLES} rostrum run --stream a --name-count 3 --attempts 1 -- {mpirun} > output",
    )
    assert set((site.directory / "output").read_text().split()) == {"h1", "h2"}
