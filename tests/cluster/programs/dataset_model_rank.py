"""One rank of test_dataset_model.py. It trains on each scenario's stream, and prints its record."""

import json
import os
import random
import signal
import sys
import traceback
from pathlib import Path

import torch
from torch.utils.data._utils import signal_handling

import rostrum
from rostrum.torch import StreamDataset


class InjectedError(Exception):
    pass


def is_in_scheduler_step(frame):
    """Elsewhere, an exception would hit this program's own record."""
    return any(caller.f_code.co_name == "_run_step" for caller, _ in traceback.walk_stack(frame))


def install_signal_handlers():
    signal_handling._set_SIGCHLD_handler()
    check_workers = signal.getsignal(signal.SIGCHLD)

    def raise_interrupt(_, frame):
        if is_in_scheduler_step(frame):
            raise random.choice([KeyboardInterrupt, InjectedError])

    signal.signal(signal.SIGALRM, raise_interrupt)
    signal.signal(
        signal.SIGCHLD,
        lambda number, frame: is_in_scheduler_step(frame) and check_workers(number, frame),
    )


def create_transform(scenario):
    def transform(version):
        marker = Path(f"{scenario['log']}.{version.step}")
        fault = scenario["faults"].get(str(version.step))
        if fault and not marker.exists():
            marker.touch()
            if fault == "kill":
                os.kill(os.getpid(), signal.SIGKILL)
            raise InjectedError
        is_kept = random.random() >= scenario["omitted_share"]
        with Path(scenario["log"]).open("a") as log:
            log.write(json.dumps([version.step, is_kept]) + "\n")
        return version.step if is_kept else None

    return transform


def take_batch(iterator, has_interrupts):
    while True:
        if has_interrupts:
            signal.setitimer(signal.ITIMER_REAL, random.expovariate(1 / 0.005) + 1e-6)
            has_interrupts = random.random() < 0.7
        try:
            return next(iterator, None)
        except (KeyboardInterrupt, InjectedError):
            pass
        except (ConnectionError, EOFError, FileNotFoundError):
            pass  # A worker was killed while this process took a tensor from it.
        except (RuntimeError, rostrum.Error) as error:
            if not any(text in str(error) for text in ("DataLoader worker", "another rank failed")):
                raise


def train(client, scenario):
    """Return the steps of each batch, and those that were committed."""
    dataset = StreamDataset(
        client,
        scenario["stream"] + "/*",
        "training",
        create_transform(scenario),
        shuffle=scenario["shuffle"],
    )
    batches, committed_steps = [], []
    for step_range in scenario["arrivals"]:  # The producer runs between the epochs.
        torch.distributed.barrier()
        if torch.distributed.get_rank() == 0:
            for step in range(*step_range):
                client.put_async(f"{scenario['stream']}/{step % 3}", b"", step=step)
            client.flush()
        torch.distributed.barrier()
        iterator = iter(dataset.load_batches(idle_timeout=0, **scenario["loader_options"]))
        pairs = []
        while pair := take_batch(iterator, scenario["has_interrupts"]):
            pairs.append(pair)
        batches += [batch.tolist() for _, batch in pairs]
        if step_range == scenario["arrivals"][-1] and pairs:
            pairs.pop(random.randrange(len(pairs)))
        random.shuffle(pairs)
        dataset.commit(batch_id for batch_id, _ in pairs)
        committed_steps += [step for _, batch in pairs for step in batch.tolist()]
    return batches, committed_steps


def main():
    arguments = json.loads(sys.argv[1])
    torch.distributed.init_process_group("gloo", arguments["rendezvous"])
    random.seed(torch.distributed.get_rank())
    install_signal_handlers()
    client = rostrum.connect()
    records = [train(client, scenario) for scenario in arguments["scenarios"]]
    signal.setitimer(signal.ITIMER_REAL, 0)
    torch.distributed.barrier()
    print(json.dumps(records))


if __name__ == "__main__":
    main()
