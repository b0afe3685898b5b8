"""Hosts for the launcher tests, each with its own network, host name, mounts and process ids.

They share the file system, and are connected only to one another. This needs root.
"""

import os
import subprocess
from pathlib import Path

import pytest

from harness import BUILD_DIRECTORY, make_environment, run_program, spawn_process, wait_until

SSHD = BUILD_DIRECTORY.parent / "sshd"
_UNSHARE = ["unshare", "--net", "--uts", "--pid", "--mount-proc", "--kill-child"]
# Each host has one interface per subnet. Host names resolve to the first.
SUBNETS = {"eth0": "198.18.0", "ib0": "198.18.1"}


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

    def list_node_pids(self):
        return self.run("pgrep", "--exact", "rostrum", check=False).stdout.split()

    def power_off(self):
        """End every process of the host."""
        self._process.kill()
        for process in [self._process, *self._daemons]:
            process.wait()


class VirtualSite:
    """The host `login`, and the compute hosts h1, h2, ... in `hosts`."""

    def __init__(self, directory, host_count):
        self.directory = Path(directory)
        names = ["login", *(f"h{index + 1}" for index in range(host_count))]
        entries = [f"{SUBNETS['eth0']}.{index + 1} {name}\n" for index, name in enumerate(names)]
        (self.directory / "hosts").write_text("127.0.0.1 localhost\n" + "".join(entries))
        self.login, *self.hosts = [VirtualHost(name, self.directory) for name in names]
        for interface, subnet in SUBNETS.items():
            self.login.run_script(f"ip link add {interface} type bridge")
            for host in self.hosts:
                link = f"{interface}-{host.name} master {interface} up type veth"
                command = f"ip link add {link} peer name {interface} netns {host.pid}"
                run_program("nsenter", f"--target={self.login.pid}", "--net", *command.split())
            for index, host in enumerate([self.login, *self.hosts]):
                host.run_script(f"ip address add {subnet}.{index + 1}/24 dev {interface}")
                host.run_script(f"ip link set {interface} up")

    def start_ssh(self):
        """Start sshd on the compute hosts with a new key, and return the client's command."""
        if not SSHD.exists():
            pytest.skip("needs `make build/sshd`")
        accounts = f"root:*:0:0::{self.directory}:/bin/sh\nsshd:*:999:999::/run/sshd:/bin/false\n"
        (self.directory / "passwd").write_text(accounts)
        key = self.directory / "key"
        run_program("ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-f", key)
        (self.directory / "known_hosts").write_text("* " + key.with_suffix(".pub").read_text())
        settings = [
            f"-oAuthorizedKeysFile={key}.pub",
            "-oStrictModes=no",
            "-oPasswordAuthentication=no",
        ]
        command = f"ssh -Fnone -i{key} -oIdentitiesOnly=yes -oBatchMode=yes"
        command += f" -oUserKnownHostsFile={self.directory}/known_hosts"
        for host in self.hosts:
            host.run("mount", "--bind", "passwd", "/etc/passwd")
            host.start_daemon(SSHD, "-De", "-f/dev/null", f"-h{key}", *settings)
        for host in self.hosts:
            wait_until(lambda host=host: ":22 " in host.run("ss", "-ltn").stdout)
        return command

    def start_slurm(self, rack_count):
        """Start Slurm with 32 CPUs per host, and host i under the switch rack(i % rack_count)."""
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
            SlurmdParameters=config_overrides
            KillOnBadExit=1
            WaitTime=1
            NodeName={",".join(names)} CPUs=32 RealMemory=4000
            PartitionName=all Nodes=ALL Default=YES
        """)
        switches = [
            f"SwitchName=rack{index} Nodes={','.join(names[index::rack_count])}\n"
            for index in range(rack_count)
        ]
        (self.directory / "topology.conf").write_text(
            "".join(switches) + f"SwitchName=spine Switches=rack[0-{rack_count - 1}]\n"
        )
        self.login.start_daemon("/usr/sbin/slurmctld", "-D")
        wait_until(lambda: ":6817 " in self.login.run("ss", "-ltn").stdout)
        for host in self.hosts:
            host.start_daemon("/usr/sbin/slurmd", "-D")
        wait_until(lambda: self.login.run("sinfo", "-ho", "%T").stdout == "idle\n")

    def close(self):
        for host in [self.login, *self.hosts]:
            host.power_off()
