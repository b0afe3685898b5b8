"""Idle connections do not delay a scrape."""

import contextlib
import socket
import subprocess
import urllib.parse
import urllib.request

from harness import EXECUTABLE, spawn_process


def test_scrape_beside_idle_connections(start_cluster):
    cluster = start_cluster(1, tolerated_failures=0)
    command = [EXECUTABLE, "metrics", "--port=0", f"--space={cluster.space}"]
    with contextlib.ExitStack() as cleanup:
        exporter = cleanup.enter_context(spawn_process(command, stdout=subprocess.PIPE, text=True))
        cleanup.callback(exporter.kill)
        url = exporter.stdout.readline().split()[1]
        address = urllib.parse.urlsplit(url)
        for _ in range(300):
            cleanup.enter_context(socket.create_connection((address.hostname, address.port)))
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(url, timeout=8) as response:  # An idle connection is closed after 10 s.
            assert b"rostrum_" in response.read()
