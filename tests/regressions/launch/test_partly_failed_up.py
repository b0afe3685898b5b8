"""The nodes that a partly failed `up` has started are part of the next resume."""

import json

import rostrum
from harness import run_cli, wait_until
from local_space import kill_nodes_on_exit
from payloads import check_payload, put_payload


def check_grown_space_resumes(directory, fails_one_node):
    with kill_nodes_on_exit(directory / "space") as space:
        options = ["--ram=16MB", "--disk=64MB", f"--data-dir={directory}/data"]
        run_cli("up", f"--space={space}", "--nodes=5", *options)
        if fails_one_node:
            (space / "logs/n7.log").mkdir()  # Stands in for a host that does not answer.
        result = run_cli("up", f"--space={space}", "--nodes=8", check=False)
        assert result.returncode == (7 if fails_one_node else 0)
        wait_until(
            lambda: (
                len(json.loads(run_cli("status", f"--space={space}", "--json").stdout)["nodes"])
                >= 7
            )
        )
        if fails_one_node:
            (space / "logs/n7.log").rmdir()
        run_cli("up", f"--space={space}")
        with rostrum.connect(space, node="n5") as client:
            infos = [put_payload(client, f"data/{index}", 1, 100_000) for index in range(60)]

        run_cli("down", f"--space={space}")
        run_cli("up", f"--space={space}")
        with rostrum.connect(space, node="n0") as client:
            for info in infos:
                check_payload(client, info, timeout=20)


def test_up_resumes_the_nodes_of_a_failed_up(disk_directory):
    check_grown_space_resumes(disk_directory, fails_one_node=True)
