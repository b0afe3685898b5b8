"""get_step searches for the newest step and then looks it up. A begin_run can come in between."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import pytest

import rostrum


@pytest.mark.tmpfs
def test_get_step_never_reports_that_no_step_is_complete(start_cluster):
    cluster = start_cluster()
    writer = cluster.connect("n0")

    def put_and_roll_back():
        run = writer.begin_run("field", name_count=1)
        kept_step = (run.step or 0) + 1
        for step in (kept_step, kept_step + 1):
            writer.put("field/0", step, step=step, run=run.id)
        writer.retire_after_step("field/*", kept_step)

    def read_newest_steps(reader):
        while not stage.done():
            with contextlib.suppress(rostrum.RetiredError):
                assert reader.get_step("field").names == ["field/0"]

    put_and_roll_back()
    readers = [node.connect() for node in cluster.nodes]
    with ThreadPoolExecutor(len(readers) + 1) as pool:
        stage = pool.submit(lambda: [put_and_roll_back() for _ in range(60)])
        list(pool.map(read_newest_steps, readers))
        stage.result()
