"""With `drop_last=True`, a sample that the transform has returned is trained or retained."""

from torch_programs import put_samples, run_torch_script

SAMPLE_COUNT = 1000

SCRIPT = """
    import random

    generator = random.Random(0)
    first_decisions = {}

    def subsample(version):
        is_kept = generator.random() < 0.9
        first_decision = first_decisions.setdefault(version.step, is_kept)
        if arguments["repeats_first_decision"]:
            is_kept = first_decision
        return version.step if is_kept else None

    dataset = StreamDataset(client, arguments["stream"] + "/*", "training", subsample)
    batch_ids, trained_steps = [], []
    for batch_id, batch in dataset.load_batches(64, drop_last=True):
        batch_ids.append(batch_id)
        trained_steps += batch.tolist()
    dataset.commit(batch_ids)
    print(json.dumps([trained_steps, [step for step, kept in first_decisions.items() if kept]]))
"""


def check_kept_samples(cluster, stream, repeats_first_decision):
    client = cluster.connect()
    put_samples(client, stream, SAMPLE_COUNT)
    client.close_stream(stream)
    trained_steps, kept_steps = run_torch_script(
        cluster, SCRIPT, stream=stream, repeats_first_decision=repeats_first_decision
    )
    retained_steps = {info.step for info in client.list_versions(f"{stream}/*")}
    lost_count = len(set(kept_steps) - set(trained_steps) - retained_steps)
    assert lost_count == 0, (
        f"the transform kept {len(kept_steps)} samples; {len(trained_steps)} were trained, and "
        f"{lost_count} retired untrained"
    )


def test_kept_samples_are_trained_or_retained(shared_cluster, stream):
    check_kept_samples(shared_cluster, stream, repeats_first_decision=False)
