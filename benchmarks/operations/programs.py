"""Times the clients that are separate programs: the command line, and the C++ benchmark."""

import itertools
import subprocess
from functools import partial

import numpy as np

import rostrum
from operations.workload import Timings, Workload, retire_latest, run_cli


def read_timings(*command: object) -> Timings:
    for line in subprocess.check_output(list(map(str, command)), text=True).splitlines():
        operation, milliseconds = line.split("\t")
        yield operation, float(milliseconds)


class CommandLineTimer:
    """Each time includes the start of the process and its connection."""

    def __init__(self, workload: Workload) -> None:
        self.workload = workload

    def run_command(self, *arguments: object) -> None:
        run_cli(self.workload.space, *arguments, "--node", "n0")

    def check_and_remove_file(self, _: None) -> None:
        array, path = self.workload.array, self.workload.file_path
        if not all(map(np.array_equal, np.memmap(path, array.dtype, "r", 0, array.shape), array)):
            raise ValueError(f"{path} has wrong elements")
        path.unlink()

    def time_data_operations(self) -> Timings:
        workload, path, name = self.workload, self.workload.file_path, "memory/file"
        client = rostrum.connect(workload.space, "n0")
        workload.array.tofile(path)
        put = partial(self.run_command, "put", name, path)
        yield "put", workload.time_calls(put, lambda _: retire_latest(client, name))
        put()
        path.unlink()
        get = partial(self.run_command, "get", name, "-o", path)
        yield "get to a file", workload.time_calls(get, self.check_and_remove_file)
        retire_latest(client, name)

    def time_metadata(self) -> Timings:
        time_calls, run = self.workload.time_calls, self.run_command
        versions = itertools.count(1)
        yield "stat", time_calls(partial(run, "stat", "memory/small"))
        yield "ack", time_calls(lambda: run("ack", "memory/small", next(versions), "--group=cli"))
        yield "subscribe", time_calls(partial(run, "subscribe", "memory/small", "--count=1"))
        yield "list of 1,000 names", time_calls(partial(run, "ls", "names/*"))


class CppTimer:
    def __init__(self, workload: Workload) -> None:
        self.workload = workload

    def run_benchmark(self, *options: str) -> Timings:
        arguments = self.workload.space, len(self.workload.array), self.workload.repeat_count
        return read_timings("operations_benchmark", *arguments, *options)

    def time_data_operations(self) -> Timings:
        return self.run_benchmark()

    def time_metadata(self) -> Timings:
        return self.run_benchmark("--metadata")
