"""`recover` is refused for good in the 13th job of a campaign, if each job has had one recovery.

Each job is restored from the previous one's checkpoint. The restore reserves every generation up
to that of the highest version number, g, so the job's recovery is generation g + 1, and
RecoveryTable::FindUnknownLatest adds it to the name's range, which gives 2g + 1. The generation
thus doubles in every job, and reaches its limit of 4,095 after twelve recoveries. `recover` then
fails with "the recovery's generation is 4096", in every later space of the campaign.
"""

import time

import pytest

from harness import remove_directory
from local_space import kill_space_nodes, open_local_space

JOB_COUNT = 13


def lose_majority_and_recover(space):
    time.sleep(0.5)  # A voter records a commit within 200 ms.
    kill_space_nodes(space.path)
    for name in ("n1", "n2"):
        remove_directory(next(space.data_directory.glob(f"{name}.*")))
    space.start("--timeout=1", node_count=3, check=False)
    assert "Recovered" in space.run("recover", "--accept-loss").stdout


def run_jobs(directory, restores_checkpoint):
    checkpoint = directory / "checkpoint"
    for index in range(JOB_COUNT):
        with open_local_space(directory / f"job-{index}") as space:
            arguments = ["--restore", checkpoint] if restores_checkpoint and index > 0 else []
            space.start(*arguments, "--failure-timeout=1s", "--shards=1", node_count=3)
            client = space.connect()
            client.create_stream("model", keep_last=1, durability="disk")
            client.put("model/0", b"before")
            lose_majority_and_recover(space)
            client.put("model/0", b"after")
            if restores_checkpoint:
                space.run("checkpoint", checkpoint)
        remove_directory(directory / f"job-{index}")


@pytest.mark.xfail(reason="each job doubles the generation")
def test_every_restored_job_can_be_recovered(disk_directory):
    run_jobs(disk_directory, restores_checkpoint=True)
