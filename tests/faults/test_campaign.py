"""An MPI simulation, its analysis and DDP training end as they would without faults.

ROSTRUM_FAULT_HOST_FAILURES sets the number of host failures, and ROSTRUM_FAULT_SEED selects them.
"""

import os
import random
import time

import pytest

from campaign_driver import RANK_COUNTS, TIMEOUT, Campaign
from client_programs import require_modules
from harness import wait_until

HOST_FAILURE_COUNT = int(os.environ.get("ROSTRUM_FAULT_HOST_FAILURES", "2"))
SEED = int(os.environ.get("ROSTRUM_FAULT_SEED", "1"))
SAMPLES_PER_TRAINING_STEP = 8

pytestmark = pytest.mark.timeout(600 + TIMEOUT * HOST_FAILURE_COUNT)


def fail_host(campaign, host, kind):
    """Every stage must continue while the host is absent."""
    print(f"{time.strftime('%X')}: {kind} of {host.name} in run {campaign.count_runs()}")
    if kind == "partition":
        campaign.site.set_link_state(host, "down")
    else:
        campaign.site.crash_host(host)
    campaign.wait_for_death(host)
    campaign.wait_for_progress()
    if kind == "partition":
        campaign.site.set_link_state(host, "up")
    else:
        campaign.reboot_host(host, has_empty_disk=kind == "wipe")
    campaign.wait_for_repair()


def fail_random_hosts(campaign, generator, count):
    for _ in range(count):
        time.sleep(generator.random())
        kind = generator.choice(["crash", "crash", "wipe", "partition"])
        fail_host(campaign, generator.choice(campaign.hosts), kind)


def pause_job_until_replaced(campaign):
    run, ranks, supervisor = (
        campaign.count_runs(),
        campaign.list_ranks(),
        campaign.find_supervisor(),
    )
    for host, pid in [supervisor, *ranks]:
        host.run("kill", "-STOP", pid)
    wait_until(lambda: campaign.count_runs() > run, TIMEOUT, "the standby to take over")
    campaign.wait_for_progress()
    # The ranks resume first, so that only the fence stops them. The first error ends the others.
    for host, pid in ranks:
        host.run("kill", "-CONT", pid, check=False)
    wait_until((campaign.site.directory / f"fenced-{run}").exists, TIMEOUT, "a FencedError")
    host, pid = supervisor
    host.run("kill", "-CONT", pid)


def run_crash_loop(campaign):
    """Abort more runs in a row than the stream keeps steps."""
    run = campaign.count_runs()
    (campaign.site.directory / "crash").touch()
    wait_until(lambda: campaign.count_runs() >= run + 4, TIMEOUT, "four aborted runs")
    (campaign.site.directory / "crash").unlink()
    campaign.wait_for_progress()


def check_results(results):
    field, models = results["field"], results["model"]
    assert [state["cells"] for state in field] == [state["cells"] for state in results["reference"]]
    runs = field[0]["runs"]
    assert [state["runs"] for state in field] == [runs] * RANK_COUNTS["field"], "a step is mixed"

    # Each step has exactly one sample per rank, from the run whose step was not abandoned.
    expected_labels = sorted(
        (step, rank, runs[step - 1], checksum)
        for step, rank, checksum in results["reference_checksums"]
    )
    assert len(expected_labels) == len(runs) * len(field)
    assert sorted(map(tuple, results["labels"])) == expected_labels

    trained_labels = {tuple(label) for model in models for label in model["labels"]}
    remaining_labels = set(map(tuple, results["unacknowledged_labels"]))
    assert trained_labels | remaining_labels == set(expected_labels)
    assert len(remaining_labels) < SAMPLES_PER_TRAINING_STEP
    assert models[0]["weight"] == models[1]["weight"]
    print(f"{len(runs)} steps from {len(set(runs))} of {runs[-1]} runs")


@pytest.mark.parametrize("site", [8], indirect=True)
def test_campaign_ends_as_without_faults(site):
    require_modules("rostrum, mpi4py, torch")
    generator = random.Random(SEED)
    campaign = Campaign(site)
    campaign.start_space()
    campaign.run_cli("stream", "create", "field", "--keep-steps=2", "--until-consumed=analysis")
    campaign.run_cli("stream", "create", "sample")
    campaign.run_cli("stream", "create", "model", "--keep-steps=2")
    campaign.start_stages()
    campaign.wait_for_progress()
    first_run = campaign.count_runs()

    assert campaign.find_supervisor()[0] is campaign.hosts[0]
    fail_host(campaign, campaign.hosts[0], "crash")
    pause_job_until_replaced(campaign)
    run_crash_loop(campaign)
    fail_random_hosts(campaign, generator, (HOST_FAILURE_COUNT - 1) // 2)

    campaign.run_cli("checkpoint", "checkpoint")
    campaign.wait_for_progress()
    campaign.move_to_new_hosts("checkpoint")
    campaign.wait_for_progress()
    fail_random_hosts(campaign, generator, HOST_FAILURE_COUNT // 2)

    wait_until(
        lambda: sum(len(host.list_pids("analyze.py$")) for host in campaign.hosts) == 2,
        description="both members of the analysis, which only a reboot restarts",
    )
    results = campaign.finish()
    check_results(results)
    assert results["field"][0]["runs"][0] <= first_run, "a run has started from the beginning"
