"""Workload roles for training sets. Each owns one stream, and asserts its results."""

import collections
import contextlib
import itertools

import numpy as np

import rostrum
from recording_client import generate_payload
from rostrum.torch import StreamDataset, VersionDataset
from step_workload import TIMEOUT_ERRORS, call_once, call_until_success

GROUP = "training"
NAME_COUNT = 40


def generate_sample(name, step):
    return generate_payload(name, step)[: 100_000 if step % 8 == 0 else 3000]


def identify_sample(item):
    assert np.array_equal(item.data, generate_sample(item.name, item.step)), item
    return item.name, item.step


def put_samples(role, stream, steps, count):
    """Return the name and step of `count` new versions, each of which has committed once."""
    client = role.client.client
    keys = [(f"{stream}/{role.random.randrange(NAME_COUNT)}", next(steps)) for _ in range(count)]
    for name, step in keys:
        with contextlib.suppress(rostrum.AlreadyExistsError):
            arguments = client.put, name, generate_sample(name, step)
            call_until_success(role, "put_sample", *arguments, step=step, sequence=step)
    return keys


def list_samples(role, pattern):
    def list_versions(timeout):
        return list(role.client.client.list_versions(pattern, timeout))

    infos = call_until_success(role, "list_versions", list_versions)
    keys = [(info.name, info.version) for info in infos]
    assert keys == sorted(set(keys)), keys
    return {(info.name, info.step): info for info in infos}


def read_epoch(role, pattern, retained, optional):
    """The listing and the reads must have all of `retained`, and may have some of `optional`."""
    client, infos = role.client.client, list_samples(role, pattern)
    assert retained <= infos.keys() <= retained | optional, (infos.keys() ^ retained, optional)
    keys = role.random.sample(sorted(retained), len(retained))
    copy = role.random.random() < 0.5
    items = call_until_success(role, "get_many", client.get_many, map_keys(infos, keys), copy)
    assert list(map(identify_sample, items)) == keys
    if optional:
        return

    def read_dataset(timeout):
        del timeout  # A dataset has none.
        dataset = VersionDataset(client, pattern, transform=identify_sample)
        return dataset.__getitems__(role.random.sample(range(len(dataset)), len(dataset)))

    role.client.timeout = 120
    assert sorted(call_once(role, "read_version_dataset", read_dataset)) == sorted(retained)


def map_keys(infos, keys):
    return [infos[key] for key in keys]


def read_and_retire_samples(role, stopped):
    """A `retire_all` that timed out may retire earlier versions at any time, and no later one."""
    stream, steps = f"sample{role.config['index']}", itertools.count(1)
    client, pattern = role.client.client, f"{stream}/*"
    retained, optional = set(), set()
    while not stopped.wait(role.random.expovariate(2)):
        retained.update(put_samples(role, stream, steps, role.random.choice([1, 10, 40])))
        read_epoch(role, pattern, retained, optional)
        if optional or role.random.random() < 0.3:
            role.client.timeout = role.random.choice([30, 10 ** role.random.uniform(-3.5, -1.5)])
            retained, optional = set(), optional | retained
            with contextlib.suppress(*TIMEOUT_ERRORS):
                call_once(role, "retire_all", client.retire_all, pattern)
                optional = set()
    read_epoch(role, pattern, retained, optional)


def train_and_commit(role, stopped):
    """After each epoch, the backlog must be exactly the samples that no commit has covered."""
    stream, steps = f"train{role.config['index']}", itertools.count(1)
    client, pattern = role.client.client, f"{stream}/*"
    call_until_success(role, "create_samples", client.create_stream, stream, until_consumed=[GROUP])
    dataset = StreamDataset(client, pattern, GROUP, transform=identify_sample, shuffle=True)
    uncommitted = set()

    def read_batches(timeout):
        del timeout
        batches = dataset.load_batches(batch_size=4, collate_fn=list, idle_timeout=0.2)
        return list(batches)

    def commit_batches(batch_ids, timeout):
        del timeout
        dataset.commit(batch_ids)

    while not stopped.wait(role.random.expovariate(2)):
        uncommitted.update(put_samples(role, stream, steps, role.random.choice([1, 10, 20])))
        role.client.timeout = 120
        batches = call_once(role, "load_batches", read_batches)
        counts = collections.Counter(key for _, batch in batches for key in batch)
        assert counts.keys() <= uncommitted and set(counts.values()) <= {1}, (counts, uncommitted)
        chosen = role.random.sample(batches, len(batches) * 3 // 4)
        call_once(role, "commit_batches", commit_batches, [batch_id for batch_id, _ in chosen])
        uncommitted -= {key for _, batch in chosen for key in batch}
        infos = list_samples(role, pattern)
        assert infos.keys() == uncommitted, infos.keys() ^ uncommitted


ROLES = {"sampler": read_and_retire_samples, "trainer": train_and_commit}
