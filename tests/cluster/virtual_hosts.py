"""Hosts for the launcher tests, each with its own network, host name, mounts and process ids.

They share the file system, and are connected only to one another. This needs root.
"""

import functools
import json
import os
import signal
import subprocess
from pathlib import Path

import pytest

from harness import BUILD_DIRECTORY, make_environment, run_program, spawn_process, wait_until

SSHD = BUILD_DIRECTORY.parent / "sshd"
_UNSHARE = ["unshare", "--net", "--uts", "--pid", "--mount-proc", "--kill-child"]
# Each host has one interface per subnet. Host names resolve to the first.
SUBNETS = {"eth0": "198.18.0", "ib0": "198.18.1"}
NODE_OPTIONS = "--ram 16MB --disk 64MB --data-dir data"
# The virtual hosts share a few cores, /tmp and /dev/shm. Each has its own /run.
MPI_VARIABLES = (
    "OMPI_MCA_mpi_yield_when_idle=1 TMPDIR=/run OMPI_MCA_orte_tmpdir_base=/run "
    "OMPI_MCA_pml=ob1 OMPI_MCA_btl=self,tcp OMPI_MCA_btl_tcp_if_include=ib0"
)


@functools.cache
def can_create_hosts():
    return os.geteuid() == 0 and run_program(*_UNSHARE, "true", check=False).returncode == 0


class VirtualHost:
    def __init__(self, name, directory):
        self.name = name
        self._directory = directory
        self._environment = make_environment(directory / "space") | {
            "SLURM_CONF": str(directory / "slurm.conf")
        }
        self._daemons = []
        # As process 1, bash reaps the orphaned daemons.
        script = f"""set -e; hostname {name}; ip link set lo up
            mount --bind {directory}/hosts /etc/hosts; mount -t tmpfs tmpfs /run; mkdir /run/sshd
            echo ready; sleep infinity & wait"""
        self._process = spawn_process([*_UNSHARE, "bash", "-c", script], stdout=subprocess.PIPE)
        with self._process.stdout as output:
            assert output.readline() == b"ready\n"
        parent = self._process.pid
        self.pid = int(run_program("ps", "-o", "pid=", "--ppid", parent).stdout)
        self._prefix = [
            "nsenter",
            f"--target={self.pid}",
            "--net",
            "--uts",
            "--pid",
            "--mount",
            "env",
            f"--chdir={directory}",
        ]

    def run(self, *arguments, **options):
        return run_program(*self._prefix, *arguments, env=self._environment, **options)

    def run_script(self, script, **options):
        return self.run("bash", "-ec", script, **options)

    def start_daemon(self, *arguments):
        with (self._directory / f"{self.name}.log").open("ab") as log:
            command = [*self._prefix, *arguments]
            self._daemons.append(
                spawn_process(command, env=self._environment, stdout=log, stderr=log)
            )

    def list_pids(self, pattern):
        return self.run("pgrep", "--full", pattern, check=False).stdout.split()

    def list_node_pids(self):
        return self.list_pids("^[^ ]*rostrum node ")

    def power_off(self):
        """End every process of the host."""
        self._process.kill()
        for process in [self._process, *self._daemons]:
            process.send_signal(signal.SIGCONT)  # nsenter stops when its child does.
            process.wait()


class VirtualSite:
    """The host `login`, and the compute hosts h1, h2, ... in `hosts`."""

    def __init__(self, directory, host_count):
        self.directory = Path(directory)
        names = ["login", *(f"h{index + 1}" for index in range(host_count))]
        entries = [f"{SUBNETS['eth0']}.{index + 1} {name}\n" for index, name in enumerate(names)]
        (self.directory / "hosts").write_text("127.0.0.1 localhost\n" + "".join(entries))
        self.login, *self.hosts = [VirtualHost(name, self.directory) for name in names]
        for interface in SUBNETS:
            self.login.run_script(f"ip link add {interface} address 02:00:00:00:00:01 type bridge")
        for host in [self.login, *self.hosts]:
            self._connect_host(host)

    def _connect_host(self, host):
        number = [self.login, *self.hosts].index(host) + 1
        for interface, subnet in SUBNETS.items():
            if host is not self.login:
                link = f"{interface}-{host.name} master {interface} up type veth"
                peer = f"name {interface} address 02:00:00:00:00:{number:02x} netns {host.pid}"
                command = f"ip link add {link} peer {peer}"
                run_program("nsenter", f"--target={self.login.pid}", "--net", *command.split())
            host.run_script(f"ip address add {subnet}.{number}/24 dev {interface}")
            host.run_script(f"ip link set {interface} up")

    def crash_host(self, host):
        """Power off `host` after removing its links, so that it closes no connection."""
        for interface in SUBNETS:
            self.login.run("ip", "link", "delete", f"{interface}-{host.name}")
        host.power_off()

    def set_link_state(self, host, state):
        for interface in SUBNETS:
            self.login.run("ip", "link", "set", f"{interface}-{host.name}", state)

    def reboot_host(self, crashed_host):
        """Return a host with the same name, addresses and disk."""
        host = VirtualHost(crashed_host.name, self.directory)
        self.hosts[self.hosts.index(crashed_host)] = host
        self._connect_host(host)
        return host

    def count_nodes(self):
        return [len(host.list_node_pids()) for host in self.hosts]

    def list_nodes(self):
        status = json.loads(self.login.run("rostrum", "status", "--json").stdout)
        return sorted(status["nodes"], key=lambda node: node["name"])

    def put_objects(self, size=100_000):
        self.login.run_script(f"""for index in {{1..10}}; do
            head -c {size} /dev/urandom > input-$index; rostrum put a/$index input-$index; done""")

    def check_objects(self):
        self.login.run_script(
            "for index in {1..10}; do rostrum get a/$index -o - | cmp input-$index; done"
        )

    def allocate_job(self):
        """Return a function that runs a script in a new allocation of every CPU."""
        options = [f"--nodes={len(self.hosts)}", "--ntasks-per-node=32"]
        self.login.run("salloc", "--no-shell", "--no-kill", *options)
        job_id = self.login.run("squeue", "-ho", "%A", "--states=RUNNING").stdout.strip()
        variables = f"""export SLURM_JOB_ID={job_id} SLURM_NTASKS_PER_NODE=32
            export SLURM_NTASKS={32 * len(self.hosts)}\n"""
        return lambda script, **options: self.login.run_script(variables + script, **options)

    def submit_job(self, options, script):
        """Run `script` as a batch job. Return once it has succeeded; the job keeps running."""
        (self.directory / "job.sh").write_text(
            f"#!/bin/bash\n(set -e; {script})\necho $? > job.tmp; mv job.tmp job.rc; sleep infinity"
        )
        self.login.run_script(f"sbatch {options} job.sh")
        wait_until((self.directory / "job.rc").exists, timeout=180)
        assert (self.directory / "job.rc").read_text() == "0\n"

    def start_ssh(self):
        """Start sshd on the compute hosts with a new key, and return the client's command."""
        if not SSHD.exists():
            pytest.skip("needs `make build/sshd`")
        accounts = f"root:*:0:0::{self.directory}:/bin/sh\nsshd:*:999:999::/run/sshd:/bin/false\n"
        (self.directory / "passwd").write_text(accounts)
        key = self.directory / "key"
        run_program("ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-f", key)
        (self.directory / "known_hosts").write_text("* " + key.with_suffix(".pub").read_text())
        command = f"ssh -Fnone -i{key} -oIdentitiesOnly=yes -oBatchMode=yes"
        command += f" -oUserKnownHostsFile={self.directory}/known_hosts"
        for host in self.hosts:
            self.start_sshd(host)
        return command

    def start_sshd(self, host):
        """Start sshd with the key of start_ssh."""
        key = self.directory / "key"
        settings = [
            f"-oAuthorizedKeysFile={key}.pub",
            "-oStrictModes=no",
            "-oPasswordAuthentication=no",
        ]
        host.run("mount", "--bind", "passwd", "/etc/passwd")
        host.start_daemon(SSHD, "-De", "-f/dev/null", f"-h{key}", *settings)
        wait_until(lambda: ":22 " in host.run("ss", "-ltn").stdout)

    def start_slurm(self, rack_count, switch_suffixes=("",)):
        """Start Slurm with 32 CPUs per host, and host i under the switch rack(i % rack_count).

        Each rack has one leaf switch per suffix.
        """
        names = [host.name for host in self.hosts]
        (self.directory / "slurm.conf").write_text(f"""
            ClusterName=test
            SlurmctldHost=login
            AuthType=auth/none
            CredType=cred/none
            StateSaveLocation={self.directory}/slurm-state
            SlurmdSpoolDir=/run/slurmd
            TmpFS=/run
            ProctrackType=proctrack/linuxproc
            SelectType=select/cons_tres
            SelectTypeParameters=CR_Core_Memory
            TopologyPlugin=topology/tree
            TopologyParam=TopoOptional
            SlurmdParameters=config_overrides
            KillOnBadExit=1
            WaitTime=1
            NodeName={",".join(names)} CPUs=32 RealMemory=4000
            PartitionName=all Nodes=ALL Default=YES
        """)
        switches = {
            f"rack{index}{suffix}": ",".join(names[index::rack_count])
            for index in range(rack_count)
            for suffix in switch_suffixes
        }
        (self.directory / "topology.conf").write_text(
            "".join(f"SwitchName={name} Nodes={nodes}\n" for name, nodes in switches.items())
            + f"SwitchName=spine Switches={','.join(switches)}\n"
        )
        self.login.start_daemon("/usr/sbin/slurmctld", "-D")
        wait_until(lambda: ":6817 " in self.login.run("ss", "-ltn").stdout)
        for host in self.hosts:
            host.start_daemon("/usr/sbin/slurmd", "-D")
        wait_until(lambda: self.login.run("sinfo", "-ho", "%T").stdout == "idle\n")

    def close(self):
        for host in [self.login, *self.hosts]:
            host.power_off()


def start_space_on_hosts(site):
    """Start one node on each compute host of `site`, without ssh or Slurm."""
    site.login.run("rostrum", "create")
    for host in site.hosts:
        host.run_script(f"rostrum node --detach --listen eth0 {NODE_OPTIONS}")
    site.login.run("rostrum", "init", f"--expect-nodes={len(site.hosts)}")
