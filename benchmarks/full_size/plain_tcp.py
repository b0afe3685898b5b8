"""The limit of the first hop: each piece of a burst goes to whichever consumer's host takes it."""

import os
import random
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import count

PORT = 7200
PIECE = os.urandom(1_000_000)
CONSUMER_COUNT = 8
TIMEOUT_S = 30


def receive_pieces(connection: socket.socket) -> None:
    buffer = bytearray(len(PIECE))
    with connection:
        while connection.recv_into(buffer, len(buffer), socket.MSG_WAITALL):
            pass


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


def time_burst(node: int, consumer_hosts: list[str], due_time: float, size_mb: int) -> dict:
    """Send `size_mb` pieces at `due_time`, and return the record of the time until all arrived."""
    piece_indexes = count()

    def send_pieces(host_name: str) -> None:
        with open_connection(host_name) as connection:
            time.sleep(max(0.0, due_time - time.time()))
            while next(piece_indexes) < size_mb:
                connection.sendall(PIECE)
            connection.shutdown(socket.SHUT_WR)
            connection.recv(1)

    hosts = random.Random(node).sample(consumer_hosts, min(CONSUMER_COUNT, len(consumer_hosts)))
    time.sleep(max(0.0, due_time - 4 - time.time()))
    try:
        with ThreadPoolExecutor(len(hosts)) as pool:
            list(pool.map(send_pieces, hosts))
    except OSError as error:
        return {"kind": "limit", "node": node, "error": repr(error)}
    return {"kind": "limit", "node": node, "received": round(time.time() - due_time, 3)}
