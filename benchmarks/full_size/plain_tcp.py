"""The limit of the first hop: each piece of a burst goes to whichever consumer's host takes it."""

import os
import random
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import count

PORT = 7200
END_MARKER = b"\0"  # The receiver answers it once all earlier pieces have arrived.
PIECE = b"\1" + os.urandom(999_999)
CONSUMER_COUNT = 8
TIMEOUT_S = 30


def receive_pieces(connection: socket.socket) -> None:
    buffer = bytearray(len(PIECE))
    with connection:
        while first_byte := connection.recv(1):
            if first_byte == END_MARKER:
                connection.sendall(END_MARKER)
            else:
                connection.recv_into(buffer, len(PIECE) - 1, socket.MSG_WAITALL)


def start_receiver() -> None:
    server = socket.create_server(("", PORT), backlog=2048)

    def accept_connections() -> None:
        while True:
            threading.Thread(target=receive_pieces, args=(server.accept()[0],), daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()


def open_connection(host_name: str) -> socket.socket:
    connection = socket.create_connection((host_name, PORT), TIMEOUT_S)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NOTSENT_LOWAT, 256 << 10)
    return connection


def send_object(connections: list[socket.socket], size_mb: int) -> None:
    piece_indexes = count()

    def send_pieces(connection: socket.socket) -> None:
        while next(piece_indexes) < size_mb:
            connection.sendall(PIECE)
        connection.sendall(END_MARKER)
        connection.recv(1)

    with ThreadPoolExecutor(len(connections)) as pool:
        list(pool.map(send_pieces, connections))


def time_bursts(
    node: int, consumer_hosts: list[str], due_times: list[float], size_mb: int
) -> list[dict]:
    """Send one object at a time, and return for each the seconds until all of it had arrived."""
    hosts = random.Random(node).sample(consumer_hosts, min(CONSUMER_COUNT, len(consumer_hosts)))
    records = [{"kind": "limit", "node": node, "step": step} for step in range(len(due_times))]
    time.sleep(max(0.0, due_times[0] - 4 - time.time()))
    try:
        connections = [open_connection(host) for host in hosts]
        for record, due_time in zip(records, due_times, strict=True):
            time.sleep(max(0.0, due_time - time.time()))
            send_object(connections, size_mb)
            record["received"] = round(time.time() - due_time, 3)
    except OSError as error:
        records[-1]["error"] = repr(error)
    return records
