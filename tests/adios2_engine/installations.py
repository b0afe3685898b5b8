"""Runs programs with the ADIOS2 environments that `make test-adios2` has installed."""

import contextlib
import json
import os
import signal
import subprocess
import textwrap
from pathlib import Path

from harness import (
    EXECUTABLE,
    SOURCE_DIRECTORY,
    make_environment,
    run_program,
    spawn_process,
    wait_until,
)

PROGRAM_DIRECTORY = Path(__file__).with_name("programs")
ENVIRONMENT_NAMES = os.environ.get(
    "ROSTRUM_TEST_ADIOS2", "2.11-mpich 2.12-openmpi 2.12-serial"
).split()
# Ranks communicate through shared memory, also as root and on fewer cores than ranks.
MPI_VARIABLES = {
    "OMPI_ALLOW_RUN_AS_ROOT": "1",
    "OMPI_ALLOW_RUN_AS_ROOT_CONFIRM": "1",
    "OMPI_MCA_btl": "self,sm",
    "OMPI_MCA_osc": "^ucx",
    "OMPI_MCA_pml": "ob1",
    "OMPI_MCA_mpi_yield_when_idle": "1",
    "PRTE_MCA_rmaps_default_mapping_policy": ":oversubscribe",
    "PRTE_MCA_hwloc_default_binding_policy": "none",
    "FI_PROVIDER": "tcp",
    "FI_TCP_IFACE": "lo",
    "UCX_TLS": "self,sm",
    "OMP_NUM_THREADS": "1",
}


class Installation:
    """One environment, with an engine of its own in `directory`."""

    def __init__(self, name, directory, executable=EXECUTABLE):
        self.name = name
        self.prefix = SOURCE_DIRECTORY / "build/adios2" / name
        self.python = self.prefix / "bin/python"
        self.has_mpi = (self.prefix / "bin/mpiexec").exists()
        self.directory = directory
        self.executable = executable
        assert self.python.exists(), f"`make test-adios2` installs {self.prefix}"

    def build_engine(self):
        environment = os.environ | {"XDG_CACHE_HOME": str(self.directory)}
        run_program(self.executable, "adios2", "build", "--prefix", self.prefix, env=environment)
        return self

    def compile_program(self, source):
        """Return the path of the executable, which is linked only to ADIOS2 and MPI."""
        path = self.directory / source.stem
        options = [f"-isystem{self.prefix}/include", f"-L{self.prefix}/lib"]
        options += [f"-Wl,-rpath,{self.prefix}/lib", "-ladios2_cxx", "-ladios2_core"]
        if self.has_mpi:
            options += ["-DADIOS2_USE_MPI", "-ladios2_cxx_mpi", "-lmpi"]
        if not path.exists():
            run_program("c++", "-std=c++17", source, *options, "-o", path)
        return path


class Job:
    """A running command. Its standard output and error are in a file."""

    def __init__(self, command, log_path, **options):
        self._log_path = log_path
        with log_path.open("w") as log:
            self._process = spawn_process(
                command,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=subprocess.STDOUT,
                start_new_session=True,
                **options,
            )

    def read_log(self):
        return self._log_path.read_text()

    def is_running(self):
        return self._process.poll() is None

    def read_records(self):
        """Return the values that the program has passed to `print_record`."""
        lines = self.read_log().splitlines()
        return [json.loads(line[7:]) for line in lines if line.startswith("RECORD ")]

    def wait_for_exit(self, timeout=60):
        return self._process.wait(timeout)

    def wait_for_records(self):
        assert self.wait_for_exit() == 0, self.read_log()
        return self.read_records()

    def kill(self):
        self._process.kill()

    def wait_for_success(self):
        assert self._process.wait(300) == 0, self.read_log()
        return self.read_log()

    def wait_for_failure(self):
        assert self._process.wait(300) == 1, self.read_log()
        return self.read_log()

    def close(self):
        if self.is_running():
            self._process.terminate()  # mpiexec passes it on to the ranks.
            with contextlib.suppress(subprocess.TimeoutExpired):
                self._process.wait(10)
        if self.is_running():
            os.killpg(self._process.pid, signal.SIGKILL)
            self._process.wait()
        print(f"== {self._process.args}\n{self.read_log()[-3000:]}")  # Shown after a failure.


class Workspace:
    """Starts the programs of one test in one directory, and ends them with the test."""

    def __init__(self, installation, cluster, directory):
        self.installation = installation
        self.cluster = cluster
        self.directory = directory
        self._jobs = []

    def count_ranks(self, rank_count):
        return rank_count if self.installation.has_mpi else 1

    def start_program(self, *command, rank_count=None, run_options=()):
        """Start `command` through `rostrum adios2 run`, and with a `rank_count`, through MPI."""
        installation = self.installation
        if rank_count and installation.has_mpi:
            command = (installation.prefix / "bin/mpiexec", "-n", rank_count, *command)
        # Launchers that start together would race for one session directory.
        temporary_directory = self.directory / f"job{len(self._jobs)}"
        temporary_directory.mkdir()
        environment = make_environment(self.cluster.space) | MPI_VARIABLES
        environment["XDG_CACHE_HOME"] = str(installation.directory)
        environment["TMPDIR"] = str(temporary_directory)
        del environment["PYTHONPATH"]
        command = [installation.executable, "adios2", "run", *run_options, "--", *command]
        job = Job(command, temporary_directory / "log", cwd=self.directory, env=environment)
        self._jobs.append(job)
        return job

    def start_exchange(self, mode, name, rank_count, **options):
        program = self.installation.compile_program(PROGRAM_DIRECTORY / "exchange.cc")
        arguments = [f"{key}={value}" for key, value in options.items()]
        return self.start_program(program, mode, name, *arguments, rank_count=rank_count)

    def run_exchange(self, mode, name, rank_count, **options):
        return self.start_exchange(mode, name, rank_count, **options).wait_for_success()

    def start_script(self, script, *arguments, **options):
        python = self.installation.python
        return self.start_program(python, PROGRAM_DIRECTORY / script, *arguments, **options)

    def start_python(self, source, rank_count=None, run_options=(), **options):
        """Start `source` with the names of programs/snippet_support.py, which reads `options`."""
        path = self.directory / f"program{len(self._jobs)}.py"
        path.write_text((PROGRAM_DIRECTORY / "snippet_support.py").read_text() + textwrap.dedent(source))
        command = [self.installation.python, "-m", "mpi4py", path, json.dumps(options)]
        return self.start_program(*command, rank_count=rank_count, run_options=run_options)

    def run_python(self, source, **options):
        return self.start_python(source, **options).wait_for_records()

    def create_file(self, name):
        (self.directory / name).touch()

    def wait_for_file(self, job, name):
        def does_file_exist():
            assert job.is_running(), job.read_log()
            return (self.directory / name).exists()

        wait_until(does_file_exist, 300, f"the file {name}")

    def read_outputs(self, name):
        """Return the lines that all ranks of an `exchange read` have printed."""
        paths = sorted(self.directory.glob(f"{name}.[0-9]"))
        lines = [line for path in paths for line in path.read_text().splitlines()]
        assert lines
        return lines

    def wait_for_pause(self, job, name, rank_count):
        def is_paused():
            assert job.is_running(), job.read_log()
            return len(list(self.directory.glob(f"{name}.*"))) == self.count_ranks(rank_count)

        wait_until(is_paused, 300, f"the files {name}.*")

    def end_pause(self, name):
        for path in self.directory.glob(f"{name}.*"):
            path.unlink()

    def get_stream(self, name):
        return str(self.directory.resolve() / name).removeprefix("/").replace("/", ":")

    def close(self):
        for job in self._jobs:
            job.close()
