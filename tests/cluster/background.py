"""Threads and commands that run while a test continues."""

import concurrent.futures
import contextlib
import itertools
import subprocess
import threading

from harness import (
    EXECUTABLE,
    make_environment,
    spawn_process,
)


@contextlib.contextmanager
def repeat_in_background(function):
    """Call `function` every 10 ms, on a thread, within the block."""
    stop = threading.Event()

    def repeat_function():
        while not stop.wait(0.01):
            function()

    with concurrent.futures.ThreadPoolExecutor() as pool:
        result = pool.submit(repeat_function)
        try:
            yield
        finally:
            stop.set()
        result.result()


@contextlib.contextmanager
def run_repeatedly(*functions):
    """Call each function with 1, 2, 3, ... on a thread of its own."""
    is_stopped = threading.Event()

    def repeat(function):
        for number in itertools.takewhile(lambda _: not is_stopped.is_set(), itertools.count(1)):
            function(number)

    with concurrent.futures.ThreadPoolExecutor(len(functions)) as executor:
        futures = [executor.submit(repeat, function) for function in functions]
        try:
            yield
        finally:
            is_stopped.set()
        for future in futures:
            future.result()


def start_checkpoint(cluster, directory, *options, **process_options):
    command = [EXECUTABLE, "checkpoint", directory, f"--space={cluster.space}", *options]
    return spawn_process(
        command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True, **process_options
    )


@contextlib.contextmanager
def start_supervisor(cluster, *command, name_count=1, options=(), prefix=()):
    """Start `rostrum run` for the stream "field", in the cluster's directory."""
    arguments = [*prefix, EXECUTABLE, "run", "--stream=field", f"--name-count={name_count}"]
    process = spawn_process(
        [*arguments, *options, "--", *command],
        cwd=cluster.directory,
        env=make_environment(cluster.space),
    )
    try:
        yield process
    finally:
        process.kill()
        process.wait()
