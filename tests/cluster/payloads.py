"""Incompressible objects that a test can regenerate, and helpers that fill and check a space."""

import re
import zlib
from pathlib import Path

import numpy as np

import rostrum
from backpressure import put_unless_full
from harness import PRESET

KIB = 1024
MIB = 1024 * KIB


def make_payload(name, step, size):
    return np.random.default_rng([zlib.crc32(name.encode()), step]).bytes(size)


def put_payload(client, name, step, size, **options):
    return client.put(name, make_payload(name, step, size), step=step, **options)


def put_payload_unless_full(client, name, step, size, timeout=2):
    return put_unless_full(client, name, make_payload(name, step, size), timeout, step=step)


def check_payload(client, info, **options):
    result = client.get(info.name, version=info.version, **options)
    is_intact = bytes(result.data) == make_payload(info.name, info.step, info.size)
    assert is_intact, f"version {info.version} of {info.name} has wrong bytes"


def list_lost_versions(client, infos):
    """Return the elements of `infos` whose get raises LostError, and verify the others."""
    lost_infos = []
    for info in infos:
        try:
            check_payload(client, info)
        except rostrum.LostError:
            lost_infos.append(info)
    return lost_infos


def put_until_backpressure(client, name, size, timeout=2):
    """Return the acknowledged versions and the error. "{}" in `name` stands for the step."""
    infos = []
    try:
        while True:
            step = len(infos) + 1
            infos.append(put_payload_unless_full(client, name.format(step), step, size, timeout))
    except rostrum.BackpressureError as error:
        return infos, error


def sum_node_field(status, field):
    return sum(node[field] for node in status["nodes"])


def get_heap_bytes(node):
    """Return 0 for a sanitizer build, whose quarantine and shadow memory grow without a leak."""
    if PRESET != "release":
        return 0
    status = Path(f"/proc/{node.pid}/status").read_text()
    return int(re.search(r"RssAnon:\s*(\d+) kB", status)[1]) * KIB
