"""A batch that is not yielded advances the seed of the workers, like any other."""

from torch_programs import put_samples, run_torch_ranks, run_torch_script

SAMPLE_COUNT = 400

SUBSAMPLING_SCRIPT = """
    import random

    torch.manual_seed(0)
    random.seed(0)

    def subsample(version):
        return version.step if random.random() < 0.9 else None

    dataset = StreamDataset(client, arguments["stream"] + "/*", "training", subsample)
    batch_ids, trained_steps = [], []
    for batch_id, batch in dataset.load_batches(**arguments["loader_options"]):
        batch_ids.append(batch_id)
        trained_steps += batch.tolist()
    dataset.commit(batch_ids)
    print(json.dumps(trained_steps))
"""

# The transform omits a fixed sample, and adds noise to the others.
NOISE_SCRIPT = """
    def add_noise(version):
        return None if version.step in arguments["omitted_steps"] else torch.rand(())

    def draw_noise(stream, is_backlog):
        def put_steps(steps):
            for step in steps:
                client.put(f"{stream}/0", b"sample", step=step)

        torch.manual_seed(0)
        client.create_stream(stream, until_consumed=["training"])
        dataset = StreamDataset(client, f"{stream}/*", "training", add_noise)
        batches = dataset.load_batches(1, num_workers=1, idle_timeout=0)
        noise = []
        for steps in [range(6)] if is_backlog else [range(3), range(3, 6)]:
            put_steps(steps)
            for batch_id, batch in batches:
                noise.append(batch.item())
                dataset.commit([batch_id])
        return noise

    stream = arguments["stream"]
    print(json.dumps([draw_noise(stream + "_a", True), draw_noise(stream + "_b", False)]))
"""


def check_subsampling(cluster, stream, rank_count=1, batch_size=8, **loader_options):
    client = cluster.connect()
    put_samples(client, stream, SAMPLE_COUNT)
    client.close_stream(stream)
    loader_options["batch_size"] = batch_size
    steps_by_rank = run_torch_ranks(
        cluster, SUBSAMPLING_SCRIPT, rank_count, stream=stream, loader_options=loader_options
    )
    trained_steps = [step for steps in steps_by_rank for step in steps]
    retired_count = SAMPLE_COUNT - len(list(client.list_versions(f"{stream}/*")))
    assert len(trained_steps) >= retired_count / 2, (
        f"{retired_count} of {SAMPLE_COUNT} samples have retired, but {len(trained_steps)} were "
        "trained, although the transform keeps 90%"
    )
    assert len(trained_steps) >= SAMPLE_COUNT / 2


def test_transform_that_keeps_most_samples_trains_most(shared_cluster, stream):
    check_subsampling(shared_cluster, stream, num_workers=2, drop_last=True)


def test_ranks_with_single_samples_train_most(shared_cluster, stream):
    check_subsampling(shared_cluster, stream, rank_count=2, batch_size=1, num_workers=1)


def check_noise(cluster, stream, omitted_steps):
    backlog_noise, streamed_noise = run_torch_script(
        cluster, NOISE_SCRIPT, stream=stream, omitted_steps=omitted_steps
    )
    assert len(set(streamed_noise)) == len(streamed_noise), "two batches got the same seed"
    assert backlog_noise == streamed_noise, "the random numbers depend on the arrival times"


def test_random_numbers_after_an_omitted_sample_do_not_depend_on_arrival(shared_cluster, stream):
    check_noise(shared_cluster, stream, omitted_steps=[1])
