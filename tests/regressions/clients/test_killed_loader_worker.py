"""The iterator of load_batches continues after one of its workers is killed."""

from torch_programs import put_samples, run_torch_script

SCRIPT = """
def load_sample(version):
    if version.step == 5 and not os.path.exists(arguments["marker"]):
        open(arguments["marker"], "w").close()
        time.sleep(0.5)  # The training loop now waits for this batch.
        if arguments["kills_worker"]:
            os.kill(os.getpid(), signal.SIGKILL)
        raise RuntimeError("a transient error")
    return version.step

dataset = StreamDataset(client, "data/*", "training", load_sample)
batches = iter(dataset.load_batches(1, num_workers=1, multiprocessing_context="fork"))
steps = []
for attempt in range(4):
    try:
        for _, batch in batches:
            steps += batch.tolist()
    except RuntimeError:
        pass
print(json.dumps(steps), flush=True)
"""


def check_iterator_continues(start_cluster, kills_worker):
    cluster = start_cluster(3)
    client = cluster.connect()
    put_samples(client, "data", 8)
    client.close_stream("data")
    marker = str(cluster.directory / "marker")
    steps = run_torch_script(cluster, SCRIPT, marker=marker, kills_worker=kills_worker)
    assert steps == list(range(1, 9))


def test_iterator_continues(start_cluster):
    check_iterator_continues(start_cluster, kills_worker=True)
