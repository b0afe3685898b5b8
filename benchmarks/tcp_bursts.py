#!/usr/bin/env python3
"""Send the campaign's traffic pattern over plain TCP, as the limit for a run on several hosts.

Start `sink` on each analysis host and `source` on each simulation host. Sources send at the same
multiples of --period on their wall clocks, and print the seconds from each due time until the sink
confirms the last byte.
"""

import argparse
import json
import math
import os
import socket
import threading
import time

SOCKET_TIMEOUT = 120


def receive_objects(connection: socket.socket, size: int) -> None:
    buffer = memoryview(bytearray(1 << 20))
    remaining_size = size
    with connection:
        connection.settimeout(SOCKET_TIMEOUT)
        while count := connection.recv_into(buffer[:remaining_size]):
            remaining_size -= count
            if remaining_size == 0:
                connection.sendall(b"\0")
                remaining_size = size


def run_sink(options: argparse.Namespace) -> None:
    with socket.create_server((options.host, options.port)) as server:
        server.settimeout(SOCKET_TIMEOUT)
        for _ in range(options.sources):
            connection, _address = server.accept()
            threading.Thread(target=receive_objects, args=(connection, options.size)).start()


def run_source(options: argparse.Namespace) -> None:
    payload = os.urandom(options.size)
    handoff_seconds = []
    with socket.create_connection((options.host, options.port), SOCKET_TIMEOUT) as connection:
        if options.congestion:
            connection.setsockopt(
                socket.IPPROTO_TCP, socket.TCP_CONGESTION, options.congestion.encode()
            )
        start_time = options.start_time or math.ceil(time.time() / options.period) * options.period
        for index in range(options.periods):
            due_time = start_time + index * options.period
            time.sleep(max(due_time - time.time(), 0))
            connection.sendall(payload)
            if not connection.recv(1):
                raise ConnectionError("the sink closed the connection")
            handoff_seconds.append(round(time.time() - due_time, 3))
    print(json.dumps(handoff_seconds))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("role", choices=["sink", "source"])
    parser.add_argument("host", help="the sink's address")
    parser.add_argument("--port", type=int, default=7100)
    parser.add_argument("--size", type=int, default=300_000_000)
    parser.add_argument("--sources", type=int, default=3, help="connections that the sink accepts")
    parser.add_argument("--period", type=float, default=5)
    parser.add_argument("--periods", type=int, default=6)
    parser.add_argument("--start-time", type=float, help="Unix time of the first burst")
    parser.add_argument("--congestion", help="TCP congestion control, such as reno or bbr")
    options = parser.parse_args()
    (run_sink if options.role == "sink" else run_source)(options)


if __name__ == "__main__":
    main()
