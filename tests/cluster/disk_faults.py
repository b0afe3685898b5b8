"""Damages files, and injects disk faults with the LD_PRELOAD libraries of programs/."""

import threading
from pathlib import Path

from client_programs import PROGRAMS
from harness import run_program


def build_library(output_directory, name, source=None):
    """Compile the C text `source`, or programs/NAME.c. Return the path of the library."""
    path = Path(output_directory) / f"{name}.so"
    source = source or (PROGRAMS / f"{name}.c").read_text()
    run_program("gcc", "-shared", "-fPIC", "-o", path, "-xc", "-", "-ldl", input=source)
    return path


def build_slow_disk_library(output_directory):
    return build_library(output_directory, "slow_disk_library")


def start_with_disk_faults(cluster, faulty_path="/spill/"):
    """Start `cluster` so that each node's `fault_file` selects a fault of partial_fault_library."""
    library = build_library(cluster.directory, "partial_fault_library")
    for node in cluster.nodes:
        node.preload_fault_library(library, faulty_path)
    return cluster.start()


def delay_disk_operations(nodes, duration):
    """Block the operations that the fault library selects. Return the timer that ends that."""
    for node in nodes:
        node.fault_file.write_text("hang")
    timer = threading.Timer(duration, lambda: [node.fault_file.unlink() for node in nodes])
    timer.start()
    return timer


def list_spill_files(node, pattern="*.*"):
    return sorted(node.data_directory.rglob(f"spill/{pattern}"))


def flip_bit(path, offset=100):
    with path.open("r+b") as file:
        file.seek(offset)
        value = file.read(1)[0]
        file.seek(offset)
        file.write(bytes([value ^ 1]))
