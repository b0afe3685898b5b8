"""After an interrupt while a new epoch waits for busy workers, each id has its own batch."""

from torch_programs import put_samples, run_torch_script

SAMPLE_COUNT = 12

SCRIPT = """
    def read_slowly(version):
        # In the first round, worker 0 loads the odd steps and worker 1 the even ones.
        time.sleep({2: 3, 3: 2, 4: 6}.get(version.step, 0))
        return version.step

    def train(batch_id, batch):
        trained_steps.extend(batch.tolist())
        dataset.commit([batch_id])

    trained_steps, errors = [], []
    dataset = StreamDataset(client, arguments["stream"] + "/*", "training", read_slowly)
    batches = dataset.load_batches(1, num_workers=2)
    for pair in batches:
        train(*pair)
        break

    signal.signal(signal.SIGALRM, signal.default_int_handler)
    signal.alarm(1 if arguments["is_interrupted"] else 0)
    iterator = iter(batches)
    while len(errors) < 10:
        try:
            train(*next(iterator))
        except StopIteration:
            break
        except BaseException as error:
            errors.append(repr(error))
    print(json.dumps([trained_steps, errors]))
"""


def check_retired_samples(cluster, stream, is_interrupted):
    client = cluster.connect()
    put_samples(client, stream, SAMPLE_COUNT)
    client.close_stream(stream)
    trained_steps, errors = run_torch_script(
        cluster, SCRIPT, stream=stream, is_interrupted=is_interrupted
    )
    retained_steps = {info.step for info in client.list_versions(f"{stream}/*")}
    retired_steps = set(range(1, SAMPLE_COUNT + 1)) - retained_steps
    assert retired_steps <= set(trained_steps), (
        f"the steps {retired_steps - set(trained_steps)} retired untrained; "
        f"the loop trained {trained_steps}, and caught {errors}"
    )


def test_only_trained_samples_retire(shared_cluster, stream):
    check_retired_samples(shared_cluster, stream, is_interrupted=True)
