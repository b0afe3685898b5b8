"""Time every client operation on a local space of five nodes, and print Markdown tables.

Each figure is the median in milliseconds. The executables of the build must be on the PATH.
"""

import argparse

from operations import limits
from operations.programs import CommandLineTimer, CppTimer
from operations.python_client import PythonTimer
from operations.workload import Workload, start_space

TIMERS = {"C++": CppTimer, "Python": PythonTimer, "CLI": CommandLineTimer}

# Milliseconds by client, or "limit", and operation.
Column = dict[str, dict[str, float]]


def format_time(milliseconds: float | None) -> str:
    return "-" if milliseconds is None else f"{float(f'{milliseconds:.2g}'):g}"


def print_table(clients: list[str], columns: dict[str, Column]) -> None:
    first_column = next(iter(columns.values()))
    operations = dict.fromkeys(name for client in clients for name in first_column[client])
    print(f"\n| {' / '.join(clients)} (limit) |", " | ".join(columns), "|")
    print("| --- |" + " ---: |" * len(columns))
    for operation in operations:
        cells = [
            " / ".join(format_time(column[client].get(operation)) for client in clients)
            + f" ({format_time(column['limit'].get(operation))})"
            for column in columns.values()
        ]
        print(f"| {operation} |", " | ".join(cells), "|", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m operations", description=__doc__)
    parser.add_argument("--sizes", nargs="+", type=float, default=[100, 1e6, 30e6, 300e6, 4e9])
    parser.add_argument("--clients", nargs="+", default=list(TIMERS), choices=TIMERS)
    arguments = parser.parse_args()
    clients = arguments.clients
    with start_space(int(2.5 * max(arguments.sizes)) + 200_000_000) as space:
        columns = {}
        for size in map(int, arguments.sizes):
            workload = Workload(space, size)
            column = {name: dict(TIMERS[name](workload).time_data_operations()) for name in clients}
            columns[f"{size:,} B"] = column | {"limit": limits.measure_data_limits(workload)}
        print_table([client for client in clients if client != "CLI"], columns)
        if "CLI" in clients:
            print_table(["CLI"], columns)

        workload = Workload(space, 100)
        column = {"limit": limits.measure_metadata_limits(workload)} | {
            client: dict(TIMERS[client](workload).time_metadata()) for client in clients
        }
        print_table(clients, {"ms": column})
        print(f"\nRunning `true` takes {format_time(column['limit']['start of a process'])} ms.")


main()
