"""Runs the stages in campaign/ on the hosts of a VirtualSite, with default timeouts.

The simulation and the training each run under `rostrum run` and mpirun, with a standby.
"""

import json
from pathlib import Path

from client_programs import SYSTEM_PYTHON
from harness import remove_directory, wait_until
from virtual_hosts import MPI_VARIABLES

PROGRAMS = Path(__file__).parent / "campaign"
RANK_COUNTS = {"field": 4, "reference": 4, "model": 2}
STAGE_PROGRAMS = {"field": "simulate.py", "reference": "simulate.py", "model": "train.py"}
# By the index of the host in its allocation: the streams whose stages it starts.
HOST_STAGES = [["field", "model"], ["field", "sample"], ["model"], ["sample"]]
TIMEOUT = 120


class Campaign:
    def __init__(self, site):
        self.site = site
        self._ssh_command = site.start_ssh()
        self._first_host_index = 0

    @property
    def hosts(self):
        """The current allocation. The first is the batch host."""
        return self.site.hosts[self._first_host_index :][: len(HOST_STAGES)]

    def run_cli(self, *arguments, **options):
        return self.site.login.run("rostrum", *arguments, **options).stdout

    def start_space(self, *options):
        (self.site.directory / "hostfile").write_text("\n".join(host.name for host in self.hosts))
        self.hosts[0].run(
            *["rostrum", "up", "--hostfile=hostfile", "--ssh", self._ssh_command],
            *["--ram=128MB", "--disk=1GB", "--data-dir=data", *options],
        )

    def start_stages(self):
        """Start the supervisors of the batch host first, so that the others become standbys."""
        run_count = self.count_runs()
        self._start_host_stages(self.hosts[0])
        wait_until(lambda: self.count_runs() > run_count, TIMEOUT, "the simulation to start")
        for host in self.hosts[1:]:
            self._start_host_stages(host)

    def _make_stage_command(self, stream, *arguments):
        rank_count = RANK_COUNTS[stream]
        variables = ["ROSTRUM_" + name for name in ("SPACE", "RUN", "START_STEP", "HOSTFILE")]
        variables += ["PYTHONPATH", "GLOO_SOCKET_IFNAME=ib0", "OMP_NUM_THREADS=1"]
        script = (
            f"{MPI_VARIABLES} exec mpirun --allow-run-as-root --map-by node --bind-to none "
            f"--oversubscribe --mca plm_rsh_agent '{self._ssh_command}' -n {rank_count} "
            f"--hostfile $ROSTRUM_HOSTFILE -x {' -x '.join(variables)} "
            f'{SYSTEM_PYTHON} -m mpi4py {PROGRAMS / STAGE_PROGRAMS[stream]} "$@"'
        )
        options = [f"--stream={stream}", f"--name-count={rank_count}", "--attempts=1000"]
        return ["rostrum", "run", *options, "--", "bash", "-c", script, "-", *arguments]

    def _start_host_stages(self, host):
        for stream in HOST_STAGES[self.hosts.index(host)]:
            if stream == "sample":
                host.start_daemon(SYSTEM_PYTHON, PROGRAMS / "analyze.py")
            else:
                host.start_daemon(*self._make_stage_command(stream))

    def count_runs(self):
        """Return the id of the simulation's latest run that has started a rank."""
        paths = self.site.directory.glob("pid-field-*")
        return max((int(path.name.split("-")[2]) for path in paths), default=0)

    def list_ranks(self):
        """Return the host and the process id of each rank of the simulation."""
        hosts = {host.name: host for host in self.hosts}
        paths = self.site.directory.glob(f"pid-field-{self.count_runs()}-*")
        return [(hosts[name], pid) for name, pid in (path.read_text().split() for path in paths)]

    def find_supervisor(self):
        """Return the host and the process id of the simulation's active `rostrum run`."""
        (host,) = [host for host in self.hosts if host.list_pids("^mpirun .*simulate.py")]
        (pid,) = host.list_pids("^rostrum run --stream=field")
        return host, pid

    def get_step(self, stream):
        output = self.run_cli("stat", f"{stream}/0", "--json", check=False)
        return json.loads(output)["step"] if output else 0

    def wait_for_progress(self):
        """Wait until each stage has put two more steps."""
        for stream in ("field", "sample", "model"):
            steps = set()

            def has_advanced(stream=stream, steps=steps):
                steps.add(self.get_step(stream))
                return len(steps - {0}) > 2

            wait_until(has_advanced, TIMEOUT, f"steps of {stream}")

    def wait_for_repair(self):
        def is_repaired():
            status = json.loads(self.run_cli("status", "--json"))
            return not status["problems"]

        wait_until(is_repaired, TIMEOUT, "a status without problems")

    def wait_for_death(self, host):
        def is_dead():
            output = self.run_cli("status", "--json", check=False)
            nodes = json.loads(output)["nodes"] if output else []
            return any(node["name"] == host.name and node["state"] == "dead" for node in nodes)

        wait_until(is_dead, TIMEOUT, f"the death of {host.name}")

    def reboot_host(self, host, has_empty_disk):
        if has_empty_disk:
            (directory,) = self.site.directory.glob(f"data/{host.name}.*")
            remove_directory(directory)
        host = self.site.reboot_host(host)
        self.site.start_sshd(host)
        host.run("rostrum", "up")
        self._start_host_stages(host)

    def move_to_new_hosts(self, checkpoint_directory):
        """Crash all hosts, and start from the checkpoint with another number of shards."""
        for host in self.hosts:
            self.site.crash_host(host)
        (self.site.directory / "space").rename(self.site.directory / "previous-space")
        self._first_host_index += len(HOST_STAGES)
        self.start_space("--restore", checkpoint_directory, "--shards=5")
        self.start_stages()

    def finish(self):
        """End the stages in order, repeat the simulation without faults, and return the results."""
        (self.site.directory / "finish").touch()
        for stream, pattern in [
            ("field", "^rostrum run --stream=field"),
            ("sample", "analyze.py$"),
            ("model", "^rostrum run --stream=model"),
        ]:
            wait_until(
                lambda pattern=pattern: not any(host.list_pids(pattern) for host in self.hosts),
                TIMEOUT,
                f"the stage of {stream} to end",
            )
            self.run_cli("stream", "close", stream)
        self.hosts[0].run(*self._make_stage_command("reference", self.get_step("field")))
        self.run_cli("stream", "close", "reference")
        return json.loads(self.hosts[0].run(SYSTEM_PYTHON, PROGRAMS / "print_results.py").stdout)
