"""A node refuses invalid connections and keeps serving. The bytes follow docs/formats/wire.md."""

import contextlib
import hmac
import os
import random
import shutil
import socket
import struct

import pytest

import rostrum
from checksums import compute_crc64

pytestmark = pytest.mark.tmpfs

FRAMED_PLANES = [0, 1, 2, 3]
SESSION_PLANE = 3
BULK_PLANE = 4
SERVER_HELLO_SIZE = 72
# Above the 3 s limit of a handshake, and below the 30 s after which an idle connection ends anyway.
REFUSAL_TIMEOUT = 20


@pytest.fixture
def open_socket(shared_cluster, stream):
    """A function that connects to node n0, which must keep serving while the sockets are open."""
    node = shared_cluster.get_node("n0")
    entry = node.get_status()
    with contextlib.ExitStack() as sockets:
        address = entry["address"], entry["port"]
        yield lambda: sockets.enter_context(socket.create_connection(address, REFUSAL_TIMEOUT))

        payload = os.urandom(300_000)
        node.connect(shared_memory=False).put(stream, payload)
        assert bytes(shared_cluster.connect("n1").get(stream).data) == payload
    node.wait_for_state("up")
    assert node.get_status()["incarnation"] == entry["incarnation"]


@pytest.fixture
def token(shared_cluster):
    return bytes.fromhex((shared_cluster.space / "token").read_text())


def make_client_hello(plane, format_version=5):
    return struct.pack("<4sIQB7x24s", b"RSTM", format_version, 0, plane, bytes(24))


def make_frame(type_id, call_id, payload=b"", payload_size=None):
    payload_size = len(payload) if payload_size is None else payload_size
    fields = struct.pack("<IIQI", payload_size, type_id, call_id, compute_crc64(payload) % 2**32)
    return fields + struct.pack("<I", compute_crc64(fields) % 2**32) + payload


def exchange_hellos(connection, token, plane):
    """Return the client's proof."""
    client_hello = make_client_hello(plane)
    connection.sendall(client_hello)
    with connection.makefile("rb") as reader:
        node_id_and_nonce = reader.read(SERVER_HELLO_SIZE)[8:40]
    endpoints = [connection.getpeername()]
    if plane < SESSION_PLANE:
        endpoints.append(connection.getsockname())
    binding = b"".join(socket.inet_aton(host) + struct.pack(">H", port) for host, port in endpoints)
    key = hmac.digest(token, binding, "sha512")[:32]
    return hmac.digest(key, struct.pack("<Q", 2) + client_hello + node_id_and_nonce, "sha512")[:32]


def read_until_closed(connection):
    received = b""
    with contextlib.suppress(ConnectionResetError):
        while data := connection.recv(65536):
            received += data
    return received


def test_client_with_a_wrong_token_gets_permission_denied(shared_cluster, open_socket, tmp_path):
    space = shutil.copytree(shared_cluster.space, tmp_path / "space")
    (space / "token").write_text(os.urandom(32).hex() + "\n")
    with pytest.raises(rostrum.PermissionDeniedError, match="token"):
        rostrum.connect(space, timeout=3, shared_memory=False)


def test_relayed_handshake_of_a_starting_node_yields_no_proof(start_cluster):
    cluster = start_cluster(3)
    live_address = "127.0.0.1", cluster.nodes[0].wait_for_port()
    with socket.create_server(("127.0.0.1", 0)) as relay:
        relay.settimeout(REFUSAL_TIMEOUT)
        node = cluster.add_node(start=False, join=f"127.0.0.1:{relay.getsockname()[1]}")
        node.start(wait=False)
        with relay.accept()[0] as starting, socket.create_connection(live_address) as live:
            live.sendall(starting.recv(len(make_client_hello(0)), socket.MSG_WAITALL))
            starting.sendall(live.recv(SERVER_HELLO_SIZE, socket.MSG_WAITALL))
            assert read_until_closed(starting) == b""
    node.wait_for_state("up")


def test_correct_proof_is_accepted_and_cannot_be_replayed(open_socket, token):
    unknown_request = make_frame(12345, 7)
    first, second = open_socket(), open_socket()
    proof = exchange_hellos(first, token, plane=2)
    first.sendall(proof + unknown_request)
    assert struct.unpack("<4xIQ", first.recv(16)) == (0, 7)
    exchange_hellos(second, token, plane=2)
    second.sendall(proof + unknown_request)
    assert read_until_closed(second) == b""


@pytest.mark.parametrize("plane", [*FRAMED_PLANES, BULK_PLANE])
def test_wrong_proof(open_socket, plane):
    connection = open_socket()
    connection.sendall(exchange_hellos(connection, bytes(32), plane))
    assert read_until_closed(connection) == b""


def test_unknown_plane(open_socket, token):
    connection = open_socket()
    connection.sendall(exchange_hellos(connection, token, plane=200))
    assert read_until_closed(connection) == b""


@pytest.mark.parametrize("garbage", [b"x", b"GET / HTTP/1.1\r\n\r\n", bytes(4096)], ids=len)
def test_garbage_instead_of_a_handshake(open_socket, garbage):
    connection = open_socket()
    connection.sendall(garbage)
    assert read_until_closed(connection) == b""


def test_other_format_version_is_told_the_nodes_version(open_socket):
    connection = open_socket()
    connection.sendall(make_client_hello(plane=3, format_version=1000))
    assert read_until_closed(connection) == make_client_hello(plane=3)[:8]


def test_stalled_handshakes_expire_and_block_no_client(open_socket):
    def stall_handshakes(count):
        connections = [open_socket() for _ in range(count)]
        for index, connection in enumerate(connections):
            connection.sendall(make_client_hello(plane=3)[: index % 49])
        return connections

    for connection in stall_handshakes(49):
        assert len(read_until_closed(connection)) in (0, SERVER_HELLO_SIZE)
    stall_handshakes(500)


@pytest.mark.parametrize("plane", [*FRAMED_PLANES, BULK_PLANE])
@pytest.mark.parametrize("size", [64 * 2**20 + 1, 2**32 - 1])
def test_oversized_length(open_socket, token, plane, size):
    connection = open_socket()
    write_chunk_header = struct.pack("<HHI32x", 3, 0, size)
    write_chunk_header += struct.pack("<Q", compute_crc64(write_chunk_header))
    header = write_chunk_header if plane == BULK_PLANE else make_frame(1, 1, payload_size=size)
    connection.sendall(exchange_hellos(connection, token, plane) + header)
    assert len(read_until_closed(connection)) < 4096


@pytest.mark.parametrize("plane", FRAMED_PLANES)
@pytest.mark.parametrize("byte_index", [1, 8, 24], ids=["payload_size", "call_id", "payload"])
def test_damaged_frame_is_not_answered(open_socket, token, plane, byte_index):
    frame = bytearray(make_frame(12345, 7, b"payload"))
    frame[byte_index] ^= 1
    connection = open_socket()
    connection.sendall(exchange_hellos(connection, token, plane) + frame)
    assert read_until_closed(connection) == b""


@pytest.mark.parametrize("plane", [*FRAMED_PLANES, BULK_PLANE])
def test_garbage_and_incomplete_frames_after_the_handshake(open_socket, token, plane):
    generator = random.Random(plane)
    for _ in range(100):
        connection = open_socket()
        # Mostly zeros, so that many lengths and types pass the first checks.
        garbage = bytes(generator.choices([0, 1, 2, 3, 4, 255], [12, 1, 1, 1, 1, 1], k=200))
        if plane != BULK_PLANE:
            size, type_id, call_id = struct.unpack_from("<IIQ", garbage)
            garbage = make_frame(type_id, call_id, garbage[16:][:size], size) + garbage[16:][size:]
        connection.sendall(exchange_hellos(connection, token, plane) + garbage)
