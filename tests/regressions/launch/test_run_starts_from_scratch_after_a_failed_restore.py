"""After a failed `up --restore`, no stage begins below the step of the checkpoint."""

import os

import pytest

from harness import run_cli
from local_space import LocalSpace

RANK_COUNT = 4
LAST_STEP = 20


def find_start_step(directory, fault):
    """Return ROSTRUM_START_STEP in the next job, or None if its stage does not start."""
    checkpoint = directory / "checkpoint"
    with LocalSpace(directory, disk="300MB") as space:
        space.start()
        client = space.connect()
        client.create_stream("snapshot", until_consumed=["analysis"], keep_steps=2)
        run = client.begin_run("snapshot", RANK_COUNT)
        for step in range(1, LAST_STEP + 1):
            for rank in range(RANK_COUNT):
                client.put(f"snapshot/{rank}", os.urandom(2_000_000), step=step, run=run.id)
        space.run("checkpoint", checkpoint)
        space.run("down", "--discard")
    if fault == "damaged_file":
        with max(checkpoint.iterdir(), key=lambda path: path.stat().st_size).open("r+b") as file:
            file.seek(500_000)
            file.write(b"damage")

    with LocalSpace(directory, disk="60MB" if fault == "small_disks" else "300MB") as space:
        restore = space.start("--restore", checkpoint, check=False)
        assert (restore.returncode == 0) == (fault is None), restore.stderr
        options = ["--stream=snapshot", f"--name-count={RANK_COUNT}", "--timeout=5"]
        command = ["sh", "-c", "echo ${ROSTRUM_START_STEP:-first start}"]
        stage = run_cli("run", "--space", space.path, *options, "--", *command, check=False)
        return stage.stdout.strip() or None


@pytest.mark.parametrize("fault", ["small_disks", "damaged_file"])
def test_stage_does_not_start_below_the_checkpoint(disk_directory, fault):
    assert find_start_step(disk_directory, fault) in (None, str(LAST_STEP)), (
        f"step {LAST_STEP} was complete, so the stage must resume from it or be refused"
    )
