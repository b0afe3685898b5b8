"""Under DDP, all ranks raise and continue if a loader worker dies between two rounds."""

from torch_programs import put_samples, run_torch_ranks

SCRIPT = """
    import multiprocessing, threading

    stream, rank = arguments["stream"], torch.distributed.get_rank()
    trained_steps, errors = [], []

    def report_result(outcome):
        print(json.dumps([outcome, len(trained_steps), errors]), flush=True)
        os._exit(0)

    def load_step(version):
        if version.step == 6 and arguments["kill_time"] == "load":
            try:
                client.put(f"{stream}_kill/0", b"", sequence=1)
                os.kill(os.getpid(), signal.SIGKILL)
            except rostrum.AlreadyExistsError:
                pass
        return version.step

    def continue_stream():
        time.sleep(2)
        if arguments["kill_time"] == "wait":
            os.kill(multiprocessing.active_children()[0].pid, signal.SIGKILL)
        time.sleep(2)
        for step in range(5, 9):
            client.put(f"{stream}/0", b"sample", step=step)
        client.close_stream(stream)

    threading.Timer(100, report_result, ["timeout"]).start()
    dataset = StreamDataset(client, f"{stream}/*", "training", load_step)
    iterator = iter(dataset.load_batches(1, num_workers=1))
    while len(errors) < 5:
        try:
            batch_id, batch = next(iterator)
        except StopIteration:
            break
        except Exception as error:
            errors.append(repr(error)[:120])
            continue
        trained_steps += batch.tolist()
        dataset.commit([batch_id])
        if rank == 1 and trained_steps == [2, 4]:
            threading.Thread(target=continue_stream).start()
    time.sleep(1)
    report_result("end")
"""


def check_ranks_continue(cluster, stream, kill_time):
    put_samples(cluster.connect(), stream, 4)
    results = run_torch_ranks(cluster, SCRIPT, 2, stream=stream, kill_time=kill_time)
    assert [result[:2] for result in results] == [["end", 4], ["end", 4]], results


def test_ranks_continue_after_a_kill_between_rounds(shared_cluster, stream):
    check_ranks_continue(shared_cluster, stream, kill_time="wait")
