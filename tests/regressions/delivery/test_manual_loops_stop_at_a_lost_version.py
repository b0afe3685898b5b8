"""The manual's consumers fail at a lost version, and finish once it has returned."""

import numpy as np
import pytest

import rostrum
from harness import wait_until
from manual_programs import read_last_log_line, start_program, write_tutorial_programs

TEMPERATURES = [1, 2, 3, 4]


def run_through_outage(cluster, directory, program, stream, group, data):
    """The only holder of the second input is paused during the program's first run."""
    client = cluster.connect("n0")
    client.create_stream(stream, until_consumed=[group], tolerated_failures=0)
    holder = cluster.get_node("n4")
    for temperature in TEMPERATURES:
        producer = holder.connect() if temperature == 2 else client
        producer.put(f"{stream}/0", data, attrs={"temperature": temperature})
    client.close_stream(stream)
    write_tutorial_programs(directory, cluster.get_node("n0"))

    holder.freeze()
    with pytest.raises(rostrum.LostError):
        client.get(f"{stream}/0", 2)
    assert start_program(cluster, directory, program).wait(100) == 1
    assert f"version 2 of {stream}/0 is lost" in read_last_log_line(directory, program)

    holder.resume()
    wait_until(
        lambda: (
            not isinstance(
                *client.get_many([(f"{stream}/0", 2)], return_errors=True), rostrum.Error
            )
        )
    )
    assert start_program(cluster, directory, program).wait(100) == 0
    assert list(client.list_versions(f"{stream}/*")) == []
    return client


def test_analysis_has_every_snapshot(start_cluster, tmp_path):
    client = run_through_outage(
        start_cluster(5), tmp_path, "analysis.py", "snapshot", "analysis", np.ones((2, 3))
    )
    assert [info.attrs["temperature"] for info in client.list_versions("energy/*")] == TEMPERATURES


def test_trainer_learns_each_sample_once(start_cluster, tmp_path):
    client = run_through_outage(
        start_cluster(5), tmp_path, "trainer.py", "energy", "training", np.float64(1)
    )
    assert client.get("model").data[1] == np.square(TEMPERATURES).sum()
