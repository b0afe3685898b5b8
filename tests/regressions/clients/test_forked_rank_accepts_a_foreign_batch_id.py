"""A dataset from before a fork refuses the batch ids of another process."""

from torch_programs import put_samples, run_torch_script

SCRIPT = """
    import multiprocessing

    def create_dataset():
        return StreamDataset(client, arguments["stream"] + "/*", "training", get_step)

    def run_attempt(saved_id):
        dataset = create_dataset() if inherited_dataset is None else inherited_dataset
        batch_id, batch = next(iter(dataset.load_batches(2)))
        if saved_id is None:
            dataset.commit([batch_id])
            return results.put(batch_id)
        try:
            dataset.commit([saved_id])
            results.put("accepted")
        except rostrum.InvalidArgumentError:
            results.put("refused")

    context = multiprocessing.get_context("fork")
    results = context.SimpleQueue()
    inherited_dataset = create_dataset() if arguments["is_inherited"] else None
    result = None
    for _ in range(2):
        process = context.Process(target=run_attempt, args=(result,))
        process.start()
        process.join()
        result = results.get()
    print(json.dumps(result))
"""


def check_foreign_id(cluster, stream, is_inherited):
    client = cluster.connect()
    put_samples(client, stream, 6)
    outcome = run_torch_script(cluster, SCRIPT, stream=stream, is_inherited=is_inherited)
    retained_steps = [info.step for info in client.list_versions(f"{stream}/*")]
    assert (outcome, retained_steps) == ("refused", [3, 4, 5, 6]), "only 1 and 2 were trained"


def test_id_of_another_process_is_refused(shared_cluster, stream):
    check_foreign_id(shared_cluster, stream, is_inherited=True)
