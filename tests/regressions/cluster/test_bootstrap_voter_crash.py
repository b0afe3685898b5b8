"""Stream changes from the shards' logs survive a crash of the controller's bootstrap voter."""

import os
import subprocess

from harness import EXECUTABLE, run_program, spawn_process
from versions import list_voters, put_versions, read_or_get_error

ELECTION_MESSAGE = f"leading group 65535 in term {2**40 + 1}"
# An LD_PRELOAD library for a slow disk. It widens the interval from about 1 ms to 300 ms.
SLOW_DISK_SOURCE = r"""
#define _GNU_SOURCE
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pwrite(int descriptor, const void* data, size_t size, off_t offset) {
  usleep(300000);
  return syscall(SYS_pwrite64, descriptor, data, size, offset);
}
"""


def test_bootstrap_voter_crash_before_its_first_commit_keeps_retention(start_cluster):
    cluster = start_cluster(10, shards=1, ram="16MB", failure_timeout="20s")
    controller_voters, shard_voters = list_voters(cluster.get_status())
    names = sorted(controller_voters, key=lambda name: (name not in shard_voters, name))
    bootstrap_voter, *lost_voters = map(cluster.get_node, names)
    others = [node for node in cluster.nodes if node.name not in controller_voters]
    client = others[0].connect()
    for stream in ("data", "padding"):
        client.create_stream(stream, durability="disk", keep_last=1)
    put_versions(client, "padding")
    bootstrap_voter.kill()
    client.update_stream("data", keep_last=3)
    payloads = [os.urandom(1000) for _ in range(3)]
    for payload in payloads:
        client.put("data/0", payload)
    put_versions(client, "padding")

    for node in lost_voters + others:
        node.kill()
    library = cluster.directory / "slow_disk.so"
    run_program("gcc", "-shared", "-fPIC", "-o", library, "-xc", "-", input=SLOW_DISK_SOURCE)
    bootstrap_voter.command_prefix = ["env", f"LD_PRELOAD={library}"]
    for node in [bootstrap_voter, *others]:
        node.start(wait=False)
    for node in [bootstrap_voter, *others]:
        node.wait_for_port()
    arguments = ["recover", "--accept-loss", f"--node={bootstrap_voter.name}", "--timeout=60s"]
    command = [EXECUTABLE, *arguments, f"--space={cluster.space}"]
    with spawn_process(command, stdout=subprocess.DEVNULL) as process:
        cluster.wait_until(lambda: ELECTION_MESSAGE in bootstrap_voter.read_log())
        bootstrap_voter.kill()
        process.kill()
    bootstrap_voter.command_prefix = []
    bootstrap_voter.start(wait=False)
    bootstrap_voter.wait_for_port()
    cluster.run_cli(*arguments)

    for node in lost_voters:
        node.start()
    client = others[0].connect()
    results = [read_or_get_error(client, "data/0", version=version) for version in (1, 2, 3)]
    failures = [result for result in results if result not in payloads]
    assert (client.get_stream("data").keep_last, failures) == (3, [])
