"""status, top, metrics and progress bars."""

import http.client
import re
import signal
import socket
import subprocess

from prometheus_client.parser import text_string_to_metric_families

from harness import EXECUTABLE, spawn_process


def test_status_names_the_failed_node_and_the_lagging_group(start_cluster):
    cluster = start_cluster(4, failure_timeout="2s")
    client = cluster.connect("n0")
    client.create_stream("reduced", until_consumed=["training"])
    for _ in range(3):
        client.put("reduced/0", bytes(1_000_000))
    cluster.nodes[3].kill()
    cluster.nodes[3].wait_for_state("dead")
    output = cluster.run_cli("status").stdout
    assert "3 up, 1 dead (n3)" in output
    assert re.search(r"PROBLEMS\n.*n3", output)
    assert re.search(r"training +reduced +3 +3 MB", output)


def test_top_fails_if_its_last_frame_has_no_status(start_cluster):
    cluster = start_cluster(3)
    command = [EXECUTABLE, "top", "--space", cluster.space, "--interval=2s", "--count=2"]
    with spawn_process(command, stdout=subprocess.PIPE, text=True) as top:
        assert top.stdout.readline()
        top.send_signal(signal.SIGSTOP)
        for node in cluster.nodes:
            node.kill()
        top.send_signal(signal.SIGCONT)
        assert top.wait() != 0


def test_top_shows_traffic_and_outlives_its_node(start_cluster):
    cluster = start_cluster(3)
    command = [EXECUTABLE, "top", "--space", cluster.space, "--interval=100ms"]
    with spawn_process(command, stdout=subprocess.PIPE, text=True) as top:
        try:
            totals = (line.split() for line in top.stdout if line.startswith("(all)"))
            assert next(totals)[5:9] == ["0", "B/s", "0", "B/s"]
            cluster.connect("n0").put("a", bytes(5_000_000))
            assert any(row[5] != "0" for row in totals)
            for node in cluster.nodes:
                node.kill()
                assert any(f"({node.name})" in line for line in top.stdout)
                node.start()
                cluster.wait_until_ready()
        finally:
            top.terminate()
        top.communicate()
    assert top.returncode == 0


def test_top_lists_the_node_with_the_slowest_puts_first(start_cluster):
    cluster = start_cluster(3)
    command = [EXECUTABLE, "top", "--space", cluster.space, "--interval=100ms"]
    with spawn_process(command, stdout=subprocess.PIPE, text=True) as top:
        try:
            first_rows = (
                next(top.stdout).split() for line in top.stdout if line.startswith("(all)")
            )
            assert next(first_rows)[-2:] == ["-", "-"]
            cluster.connect("n2").put("a", b"x")
            assert next(row for row in first_rows if row[-1] != "-")[0] == "n2"
        finally:
            top.terminate()
        top.communicate()


def test_metrics_are_valid_and_a_stalled_scraper_blocks_no_other(shared_cluster):
    name = 'a"b\\c\nd'
    shared_cluster.connect().create_stream(name, until_consumed=["größe"])
    shared_cluster.connect().put(name, b"12345")
    with shared_cluster.connect().subscribe(name) as subscription:
        next(iter(subscription))
    command = [EXECUTABLE, "metrics", "--space", shared_cluster.space, "--port=0"]
    with spawn_process(command, stdout=subprocess.PIPE, text=True) as exporter:
        try:
            port = int(re.search(r"http://127.0.0.1:(\d+)/metrics", exporter.stdout.readline())[1])
            with socket.create_connection(("127.0.0.1", port)):
                connection = http.client.HTTPConnection("127.0.0.1", port)
                connection.request("GET", "/other")
                assert connection.getresponse().status == 404
                connection.request("GET", "/metrics?format=text")
                assert connection.getresponse().status == 200
                connection.request("GET", "/metrics")
                text = connection.getresponse().read().decode()
        finally:
            exporter.kill()
    families = {family.name: family.samples for family in text_string_to_metric_families(text)}
    assert [sample.value for sample in families["rostrum_node_up"]] == [1, 1, 1]
    for operation in ("put", "commit", "handoff"):
        samples = families[f"rostrum_node_{operation}_seconds"]
        put_count = sum(sample.value for sample in samples if sample.name.endswith("_count"))
        assert put_count >= 1
        assert sum(s.value for s in samples if s.labels.get("le") == "+Inf") == put_count
    (lag,) = families["rostrum_group_lag_bytes"]
    assert (lag.labels, lag.value) == ({"stream": name, "group": "größe"}, 5)
    shared_cluster.connect().delete_stream(name)
