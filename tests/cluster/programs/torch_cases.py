"""The cases of test_torch.py that run inside the interpreter that has PyTorch."""

import concurrent.futures
import gc
import importlib
import itertools
import math
import pickle
import queue
import random
import threading
import unittest
from unittest import mock

import numpy as np
import torch
from torch.utils.data import DataLoader

import rostrum
import rostrum.torch
from rostrum.torch import StreamDataset, VersionDataset


class WrapperTensor(torch.Tensor):
    """Like a DTensor, it has no storage of its own."""

    __torch_function__ = torch._C._disabled_torch_function_impl

    def __new__(cls, inner):
        tensor = cls._make_wrapper_subclass(cls, inner.shape, dtype=inner.dtype)
        tensor.inner = inner
        return tensor

    @classmethod
    def __torch_dispatch__(cls, function, types, args=(), kwargs=None):
        return cls(function(args[0].inner, *args[1:], **(kwargs or {})))


class DlpackExporter:
    def __init__(self, tensor):
        self._tensor = tensor

    def __dlpack__(self, **options):
        return self._tensor.__dlpack__(**options)


class ClientTestCase(unittest.TestCase):
    def setUp(self):
        self.client = rostrum.connect()
        self.name = self._testMethodName
        self.client.delete_stream(self.name)


class TensorTest(ClientTestCase):
    def test_lazy_views_are_stored_by_value(self):
        conjugate = torch.tensor([1 + 2j]).conj()
        for tensor in (conjugate.imag, conjugate):
            self.client.put(self.name, tensor)
            assert self.client.get(self.name).data.tolist() == [tensor[0].item()]
            with self.assertRaises(rostrum.InvalidArgumentError):
                self.client.get(self.name, out=tensor)

    def test_tensors_without_dense_memory_are_refused_by_name(self):
        dense = torch.ones(4)
        self.client.put(self.name, {"weight": dense})
        quantized = torch.quantize_per_tensor(dense, 0.1, 0, torch.qint8)
        for tensor in (WrapperTensor(dense), dense.to_sparse(), dense.to("meta"), quantized):
            with self.assertRaisesRegex(rostrum.InvalidArgumentError, "'weight'"):
                self.client.put(self.name, {"weight": tensor})
            with self.assertRaisesRegex(rostrum.InvalidArgumentError, "'weight'"):
                self.client.get(self.name, out={"weight": tensor})

    def test_out_can_be_a_subclass_with_attributes(self):
        class ShardedParameter(torch.nn.Parameter):
            pass

        parameter = ShardedParameter(torch.zeros(3))
        parameter.shard_index = 1
        self.client.put(self.name, torch.ones(3))
        self.client.get(self.name, out=parameter)
        assert parameter.tolist() == [1, 1, 1]

    def test_out_fills_parameters(self):
        for dtype in (torch.float32, torch.bfloat16):
            source, target = (torch.nn.Linear(3, 2).to(dtype) for _ in range(2))
            self.client.put(self.name, source.state_dict())
            self.client.put(self.name, self.client.get(self.name).data)
            self.client.get(self.name, out=dict(target.named_parameters()))
            assert torch.equal(source.weight, target.weight)

    def test_backward_fails_after_a_get_has_changed_its_input(self):
        self.client.put(f"{self.name}/bytes", bytes(8))
        self.client.put(f"{self.name}/dict", {"weight": torch.ones(2)})
        self.client.put(f"{self.name}/array", torch.ones(2))
        self.client.put(f"{self.name}/part", torch.ones(1))
        self.client.put(f"{self.name}/bfloat16", torch.ones(2).bfloat16())
        for name, get_output in [
            ("array", lambda weight: weight),
            ("bfloat16", lambda weight: weight),
            ("part", lambda weight: weight[1:]),
            ("dict", lambda weight: {"weight": weight.detach()}),
            ("array", lambda weight: weight.detach().numpy()[::-1]),
            ("bytes", lambda weight: memoryview(weight.detach().numpy()).cast("B")),
        ]:
            dtype = torch.bfloat16 if name == "bfloat16" else torch.float32
            weight = torch.nn.Parameter(torch.full((2,), 2.0, dtype=dtype))
            loss = (weight * weight).sum()
            with self.assertRaises(rostrum.NotFoundError):
                self.client.get(f"{self.name}/{name}", newer_than=1, out=get_output(weight))
            loss.backward(retain_graph=True)
            self.client.get(f"{self.name}/{name}", out=get_output(weight))
            with self.assertRaisesRegex(RuntimeError, "inplace operation"):
                loss.backward()
            (weight * weight).sum().backward()

    def test_out_is_refused_if_autograd_has_computed_it(self):
        self.client.put(self.name, torch.ones(2))
        activation = torch.zeros(2, requires_grad=True) * 3
        for output in (activation, activation[:]):
            with self.assertRaisesRegex(rostrum.InvalidArgumentError, "autograd"):
                self.client.get(self.name, out=output)
        with torch.inference_mode():
            output = torch.zeros(2)
        assert self.client.get(self.name, out=output).data.tolist() == output.tolist() == [1, 1]

    def test_extension_types_pass_through_dlpack(self):
        names = [name for name in dir(torch) if name.startswith(("bfloat16", "float8_"))]
        for name in names:
            tensor = (2.0 ** torch.arange(6)).reshape(2, 3).to(getattr(torch, name)).T[1:]
            exporter = DlpackExporter(tensor)
            self.client.put(self.name, exporter)
            output = torch.ones(2, 2).to(tensor.dtype)
            self.client.get(self.name, out=output)
            assert output.float().tolist() == [[2, 16], [4, 32]], name

    def assert_same_state(self, actual, expected):
        assert type(actual) is type(expected)
        if isinstance(expected, dict):
            self.assert_same_state(list(actual.items()), list(expected.items()))
            assert getattr(actual, "_metadata", None) == getattr(expected, "_metadata", None)
        elif isinstance(expected, list | tuple):
            for pair in zip(actual, expected, strict=True):
                self.assert_same_state(*pair)
        elif isinstance(expected, torch.Tensor):
            assert actual.dtype == expected.dtype
            assert torch.equal(actual, expected)
        else:
            assert repr(actual) == repr(expected)

    def test_state_keeps_its_nesting_types_and_ties(self):
        model = torch.nn.Sequential(
            torch.nn.Linear(200, 200), torch.nn.BatchNorm1d(200), torch.nn.Linear(200, 200)
        )
        model[2].weight = model[0].weight
        optimizer = torch.optim.Adam(model.parameters())
        scheduler = torch.optim.lr_scheduler.MultiStepLR(optimizer, [3, 5])
        model(torch.rand(4, 200)).sum().backward()
        optimizer.step()
        parts = {"model": model.bfloat16(), "optimizer": optimizer, "scheduler": scheduler}
        expected = {name: part.state_dict() for name, part in parts.items()}
        expected[1, None] = [math.nan, 2**70, b"\0", 1j, {3}, np.float64(2), torch.half, "\ud800"]
        expected["1"] = torch.empty(0, 2), torch.tensor(1.5).bfloat16(), torch.rand(2, 3).T
        expected["random"] = np.random.get_state()
        rostrum.torch.put_state(self.client, self.name, expected, step=5)
        info = rostrum.torch.put_state(self.client, self.name, model.state_dict())
        assert info.size < 1.2 * 200 * 200 * 2

        actual = rostrum.torch.get_state(self.client, self.name, step=5)
        self.assert_same_state(actual, expected)
        assert actual["model"]["0.weight"] is actual["model"]["2.weight"]
        for name, part in parts.items():
            part.load_state_dict(actual[name])

    def test_subclass_with_attributes_is_refused(self):
        lengths = torch.ones(2).as_subclass(type("Quantity", (torch.Tensor,), {}))
        self.client.put(self.name, lengths)
        lengths.unit = "nm"
        with self.assertRaisesRegex(rostrum.InvalidArgumentError, "unit"):
            self.client.put(self.name, lengths)

    def test_view_of_resized_storage_is_refused(self):
        for size in (0, 4):
            view = torch.ones(1000)[2:]
            getattr(view, "untyped_storage", view.storage)().resize_(size)
            with self.assertRaises(rostrum.InvalidArgumentError):
                self.client.put(self.name, view)

    def test_put_leaves_tensors_resizable(self):
        for dtype in (torch.float32, torch.bfloat16, torch.bool):
            tensor = torch.ones(2, dtype=dtype)
            self.client.put(self.name, tensor)
            tensor.resize_(1000)

    def test_state_keeps_keys_that_print_alike(self):
        rostrum.torch.put_state(
            self.client, self.name, {torch.zeros(3): torch.tensor(index) for index in range(3)}
        )
        assert list(rostrum.torch.get_state(self.client, self.name).values()) == [0, 1, 2]
        key = torch.zeros(3)
        with self.assertRaisesRegex(rostrum.InvalidArgumentError, "read as one"):
            rostrum.torch.put_state(self.client, self.name, {key: 1, key.detach(): 2})

    def test_state_ties_no_tensors_that_lack_an_address(self):
        importlib.import_module("torch._lazy.ts_backend").init()
        tensors = [torch.tensor([value]).to("lazy") for value in (1.0, 2.0)]
        rostrum.torch.put_state(self.client, self.name, tensors)
        assert rostrum.torch.get_state(self.client, self.name) == [1, 2]

    def test_state_refuses_other_objects_by_path(self):
        with self.assertRaisesRegex(rostrum.InvalidArgumentError, r"state\['hooks'\]\[0\]"):
            rostrum.torch.put_state(self.client, self.name, {"hooks": [print]})
        cycle = []
        cycle.append(cycle)
        with self.assertRaisesRegex(rostrum.InvalidArgumentError, "contains itself"):
            rostrum.torch.put_state(self.client, self.name, cycle)
        self.client.put(self.name, b"")
        with self.assertRaisesRegex(rostrum.InvalidArgumentError, "not from put_state"):
            rostrum.torch.get_state(self.client, self.name)


def prefetch_in_thread(batches):
    buffer = queue.Queue()

    def fill_buffer():
        for pair in itertools.chain(batches, [None]):
            buffer.put(pair)

    threading.Thread(target=fill_buffer).start()
    pairs = list(iter(buffer.get, None))
    return pairs[:3]


def break_before_the_step(batches):
    for index, pair in enumerate(batches):
        if index == 3:
            break
        yield pair


def zip_after_freeze(batches):
    pairs = zip(batches, range(3), strict=False)
    gc.freeze()
    return (pair for pair, _ in pairs)


def list_steps(pairs):
    return [step for _, batch in pairs for step in batch.tolist()]


def get_step(sample):
    return sample.step


def draw_random_numbers(_=None):
    return torch.tensor([torch.rand(1).item(), np.random.rand(), random.random()])


class DatasetTest(ClientTestCase):
    def setUp(self):
        super().setUp()
        self.put_steps(range(24))

    def put_steps(self, steps):
        self.client.create_stream(self.name, until_consumed=["training"])
        for step in steps:
            self.client.put_async(f"{self.name}/0", b"", step=step)
        self.client.flush()

    def recreate_stream(self, steps):
        self.client.delete_stream(self.name)
        self.put_steps(steps)

    def create_dataset(self, transform=get_step, **options):
        return StreamDataset(self.client, f"{self.name}/*", "training", transform, **options)

    def list_unacknowledged(self):
        ranges = self.client.list_unacknowledged(f"{self.name}/*", "training").ranges
        return [
            self.client.stat(name, version).step
            for name, versions in ranges
            for version in versions
        ]

    def test_loops_that_drop_batches_train_each_sample_once(self):
        for take_pairs, commits_each_step in itertools.product(
            [
                lambda batches: itertools.islice(batches, 3),
                lambda batches: (pair for pair, _ in zip(batches, range(3), strict=False)),
                lambda batches: (pair for pair, _ in itertools.pairwise([*batches, None][:4])),
                lambda batches: next(itertools.zip_longest(*[iter(batches)] * 4))[:3],
                break_before_the_step,
                prefetch_in_thread,
                zip_after_freeze,
            ],
            [False, True],
        ):
            self.recreate_stream(range(24))
            dataset, trained_steps = self.create_dataset(), []
            batches = dataset.load_batches(2, idle_timeout=0)
            for _ in range(4):
                batch_ids = []
                for batch_id, batch in take_pairs(batches):
                    trained_steps += batch.tolist()
                    batch_ids.append(batch_id)
                    dataset.commit([batch_id] if commits_each_step else [])
                dataset.commit(batch_ids)
                assert trained_steps + self.list_unacknowledged() == list(range(24))
            assert len(trained_steps) == 24

    def test_commit_covers_exactly_its_batches_in_any_order(self):
        dataset = self.create_dataset()
        batches = dataset.load_batches(4, idle_timeout=0, num_workers=2, in_order=False)
        batch_ids = [batch_id for batch_id, _ in batches]
        dataset.commit(torch.tensor([batch_ids[4], batch_ids[1], batch_ids[4]]))
        dataset.commit(np.array(batch_ids[1:2]))
        expected = [*range(4), *range(8, 16), *range(20, 24)]
        assert self.list_unacknowledged() == list_steps(batches) == expected

    def test_epochs_without_a_commit_have_every_sample(self):
        self.client.close_stream(self.name)
        dataset = self.create_dataset(shuffle=True)
        batches = dataset.load_batches(4)
        epochs = [list_steps(batches), list_steps(batches), list_steps(dataset.load_batches(4))]
        assert [sorted(steps) for steps in epochs] == [list(range(24))] * 3
        assert len(set(map(tuple, epochs))) == 3

    def test_batch_of_an_earlier_epoch_can_be_committed(self):
        self.client.update_stream(self.name, add_groups=["archive"])  # Nothing retires.
        dataset = self.create_dataset()
        batches = dataset.load_batches(4, idle_timeout=0)
        batch_ids = [batch_id for batch_id, _ in batches]
        second_epoch = iter(batches)
        assert next(second_epoch)[1].tolist() == [0, 1, 2, 3]
        dataset.commit(batch_ids[:3])
        assert list_steps(second_epoch) == self.list_unacknowledged() == list(range(12, 24))
        assert list_steps(batches) == list(range(12, 24))

    def test_commit_of_release_0_3_names_the_upgrade_step(self):
        dataset = self.create_dataset()
        pair = next(iter(dataset.load_batches(4)))
        for arguments, options in [((), {}), ((1,), {}), ((), {"batch_count": 1}), ((pair,), {})]:
            with self.assertRaisesRegex(TypeError, r"commit\(\[batch_id\]\)"):
                dataset.commit(*arguments, **options)
        assert self.list_unacknowledged() == list(range(24))

    def test_commit_refuses_indexes_and_foreign_ids(self):
        dataset = self.create_dataset()
        with mock.patch("secrets.randbelow", return_value=2**20):
            other_dataset = self.create_dataset()
        batch_id, foreign_id = (
            next(iter(source.load_batches(4)))[0] for source in (dataset, other_dataset)
        )
        for invalid_id in (0, -1, batch_id + 1, foreign_id):
            with self.assertRaisesRegex(rostrum.InvalidArgumentError, f"contains {invalid_id},"):
                dataset.commit([batch_id, invalid_id])
        dataset.commit([])
        assert self.list_unacknowledged() == list(range(24))

    def test_failed_commit_can_be_repeated(self):
        dataset = self.create_dataset()
        (batch_id, _), *_ = dataset.load_batches(4, idle_timeout=0)
        failure = {"attribute": "acknowledge_samples", "side_effect": rostrum.UnavailableError}
        with (
            mock.patch.object(dataset._get_scheduler().planner, **failure),
            self.assertRaises(rostrum.Error),
        ):
            dataset.commit([batch_id])
        dataset.commit([batch_id])
        assert self.list_unacknowledged() == list(range(4, 24))

    def test_commits_beside_a_prefetching_thread_are_exact(self):
        dataset = self.create_dataset()
        with concurrent.futures.ThreadPoolExecutor(1) as pool:
            pairs = pool.map(next, [iter(dataset.load_batches())] * 24)
            for batch_id, batch in pairs:
                dataset.commit([batch_id])
                assert self.list_unacknowledged() == list(range(int(batch) + 1, 24))

    def test_epoch_continues_after_a_nested_one(self):
        dataset, trained_steps = self.create_dataset(), []
        batches = dataset.load_batches(2, idle_timeout=0)
        for _ in range(2):
            for batch_id, batch in batches:
                trained_steps += batch.tolist()
                dataset.commit([batch_id])
                if len(trained_steps) == 4:
                    next(iter(dataset.load_batches(4)))
        assert trained_steps == [*range(4), *range(8, 24), *range(4, 8)]

    def test_epochs_continue_after_an_empty_one(self):
        dataset = self.create_dataset()
        batches = dataset.load_batches(idle_timeout=0)
        dataset.commit(batch_id for batch_id, _ in batches)
        assert list(batches) == []
        self.put_steps([24])
        assert list_steps(batches) == [24]

    def test_wrapped_epochs_continue_after_an_empty_first_one(self):
        self.recreate_stream([])
        dataset, epochs = self.create_dataset(), []
        batches = dataset.load_batches(idle_timeout=0)
        for steps in ([], [1, 2], [], [3, 4]):
            self.put_steps(steps)
            pairs = list(pair for pair in batches)  # noqa: C400 (the generator is the wrapper)
            dataset.commit(batch_id for batch_id, _ in pairs)
            epochs.append(list_steps(pairs))
        assert epochs == [[], [1, 2], [], [3, 4]]

    def test_iter_of_a_running_epoch_repeats_no_batch(self):
        epoch, steps = iter(self.create_dataset().load_batches(idle_timeout=0)), []
        for _ in range(12):
            steps += list_steps(itertools.islice(epoch, 2))  # Each islice calls iter(epoch).
        assert (steps, list(epoch)) == (list(range(24)), [])

    def test_getitem_of_a_subclass_is_refused(self):
        subclass = type("Normalized", (StreamDataset,), {"__getitem__": lambda *_: 0})
        with self.assertRaisesRegex(rostrum.InvalidArgumentError, "transform"):
            subclass(self.client, f"{self.name}/*", "training").load_batches()

    def test_each_call_has_its_own_batch_size(self):
        dataset = self.create_dataset()
        dataset.commit([next(iter(dataset.load_batches(2)))[0]])
        assert [len(batch) for _, batch in dataset.load_batches(8, idle_timeout=0)] == [8, 8]

    def test_pickled_batches_start_from_the_acknowledgements(self):
        dataset = self.create_dataset()
        batches = dataset.load_batches(4, idle_timeout=0)
        dataset.commit([next(iter(batches))[0]])
        dataset_copy, batches_copy = pickle.loads(pickle.dumps((dataset, batches)))
        pairs = list(batches_copy)
        dataset_copy.commit(batch_id for batch_id, _ in pairs)
        assert (list_steps(pairs), self.list_unacknowledged()) == (list(range(4, 24)), [])

    def test_names_take_turns_across_rounds_and_epochs(self):
        for step, index in itertools.product(range(3), range(1, 100)):
            self.client.put_async(f"{self.name}/{index}", b"", step=step)
        self.client.flush()
        dataset, steps = self.create_dataset(), []
        for epoch_length in (30, 170):
            pairs = list(itertools.islice(dataset.load_batches(), epoch_length))
            dataset.commit(batch_id for batch_id, _ in pairs)
            steps += list_steps(pairs)
        assert steps == [0] * 100 + [1] * 100

    def test_samples_are_acknowledged_when_they_leave_the_window(self):
        dataset = self.create_dataset(window=4)
        for batch_id, _ in itertools.islice(dataset.load_batches(), 12):
            dataset.commit([batch_id])
        assert self.list_unacknowledged() == list(range(2, 24))

    def test_window_keeps_the_last_samples_whatever_the_order_of_commits(self):
        dataset = self.create_dataset(window=4)
        for batch_id, _ in reversed(list(itertools.islice(dataset.load_batches(), 12))):
            dataset.commit([batch_id])
        assert self.list_unacknowledged() == list(range(2, 24))

    def test_window_outlasts_an_idle_stream(self):
        dataset = self.create_dataset(window=8, replay_count=4)
        dataset.commit(batch_id for batch_id, _ in dataset.load_batches(4, idle_timeout=0))
        assert self.list_unacknowledged() == list(range(16, 24))
        self.put_steps(range(24, 28))
        self.client.close_stream(self.name)
        pairs = list(dataset.load_batches(4))
        assert set(range(24, 28)) < set(list_steps(pairs)) <= set(range(20, 28))
        dataset.commit(batch_id for batch_id, _ in pairs)
        assert self.list_unacknowledged() == []

    def test_recreated_stream_is_read_from_its_start(self):
        dataset = self.create_dataset()
        batches = iter(dataset.load_batches(4, idle_timeout=0))
        batch_id, _ = next(batches)
        self.recreate_stream(range(100, 108))
        dataset.commit([batch_id])
        assert self.list_unacknowledged() == list_steps(batches) == list(range(100, 108))

    def test_rollback_removes_prefetched_and_replayed_samples(self):
        dataset = self.create_dataset(window=8)
        batches = iter(dataset.load_batches(2, idle_timeout=0, num_workers=1, prefetch_factor=8))
        list(itertools.islice(batches, 9))
        self.client.retire_after_step(f"{self.name}/*", 5)
        self.put_steps(range(100, 108))
        assert set(list_steps(batches)) - set(range(6)) == set(range(100, 108))

    def test_complete_steps_omits_abandoned_steps(self):
        self.recreate_stream([])
        run = self.client.begin_run(self.name, name_count=2)
        for rank, step in [(0, 1), (1, 1), (0, 2), (0, 3), (1, 3), (1, 4)]:
            self.client.put(f"{self.name}/{rank}", b"", step=step, run=run.id)
        dataset = self.create_dataset(complete_steps=True)
        pairs = list(itertools.islice(dataset.load_batches(), 4))
        assert sorted(list_steps(pairs)) == [1, 1, 3, 3]
        dataset.commit(batch_id for batch_id, _ in pairs)
        assert list(dataset.load_batches(idle_timeout=0)) == []
        assert self.list_unacknowledged() == [4]
        self.client.close_stream(self.name)
        assert list(dataset.load_batches()) == []
        assert self.list_unacknowledged() == [4]

    def test_shuffle_yields_each_sample_once_in_the_order_of_its_seed(self):
        orders = [
            list_steps(self.create_dataset(shuffle=True, seed=seed).load_batches(4, idle_timeout=0))
            for seed in (1, 1, 2)
        ]
        assert orders[0] == orders[1] != orders[2]
        assert orders[0] != sorted(orders[0]) == list(range(24))

    def test_drop_last_yields_only_full_batches(self):
        dataset = self.create_dataset(lambda sample: sample.step if sample.step % 5 else None)
        pairs = list(dataset.load_batches(4, idle_timeout=0, drop_last=True))
        assert list_steps(pairs) == [step for step in range(20) if step % 5]
        dataset.commit(batch_id for batch_id, _ in pairs)
        assert self.list_unacknowledged() == [21, 22, 23]

    def test_drop_last_completes_a_short_batch_of_workers(self):
        def omit_step(sample):
            return None if sample.step == 1 else (sample.step, sample.data)

        batches = self.create_dataset(omit_step).load_batches(
            5,
            idle_timeout=0,
            drop_last=True,
            num_workers=1,
            collate_fn=lambda pairs: [*dict(pairs)],
        )
        steps = [step for _, batch in batches for step in batch]
        assert sorted(steps) == [0, *range(2, 21)]

    def test_sample_that_retires_before_its_read_is_reported(self):
        dataset = self.create_dataset()
        batches = iter(dataset.load_batches(4, idle_timeout=0))
        next(batches)
        self.client.retire(f"{self.name}/0", 6)
        with self.assertLogs("rostrum.torch", "WARNING") as logs:
            assert next(batches)[1].tolist() == [4, 6, 7]
        assert f'version 6 of "{self.name}/0"' in logs.output[0]
        assert dataset.retired_count == 1

    def test_discarded_incomplete_step_is_reported(self):
        self.recreate_stream([])
        run = self.client.begin_run(self.name, name_count=2)
        for rank, step in [(0, 1), (0, 2), (1, 2)]:
            self.client.put(f"{self.name}/{rank}", b"", step=step, run=run.id)
        self.client.close_stream(self.name)
        dataset = self.create_dataset(complete_steps=True)
        with self.assertLogs("rostrum.torch", "WARNING") as logs:
            assert list_steps(dataset.load_batches()) == [2, 2]
        assert f'version 1 of "{self.name}/0"' in logs.output[0]
        assert dataset.incomplete_count == 1

    def test_last_omitted_samples_retire_only_if_the_loop_commits(self):
        self.client.close_stream(self.name)
        dataset = self.create_dataset(lambda sample: sample.step if sample.step < 4 else None)
        assert list_steps(dataset.load_batches(4)) == [0, 1, 2, 3]
        assert self.list_unacknowledged() == list(range(24))
        for batch_id, _ in dataset.load_batches(4):
            dataset.commit([batch_id])
        assert self.list_unacknowledged() == []

    def test_window_ignores_a_later_commit_of_the_same_samples(self):
        dataset = self.create_dataset(window=4, replay_count=0)
        batches = dataset.load_batches(4, idle_timeout=0)
        for batch_id, _ in [*batches, *batches]:
            dataset.commit([batch_id])
        assert self.list_unacknowledged() == list(range(20, 24))

    def draw_in_training(self, puts_per_step, **options):
        """Return the random numbers of the transform and of the loop."""
        self.recreate_stream(range(puts_per_step))
        for set_seed in (torch.manual_seed, np.random.seed, random.seed):
            set_seed(0)
        draws = []
        batches = self.create_dataset(draw_random_numbers).load_batches(2, **options)
        for _, batch in itertools.islice(batches, 4):
            draws += [*batch.flatten().tolist(), *draw_random_numbers().tolist()]
            self.put_steps(range(puts_per_step))
        return draws

    def test_random_numbers_do_not_depend_on_arrival_times(self):
        for options in (
            {},
            {"num_workers": 2},
            {"num_workers": 1, "persistent_workers": False},
            {"num_workers": 1, "generator": torch.Generator()},
        ):
            draws = self.draw_in_training(8, **options)
            assert draws == self.draw_in_training(2, **options)
            assert len(set(draws)) == len(draws)


class VersionDatasetTest(ClientTestCase):
    def setUp(self):
        super().setUp()
        self.put_steps(range(20))

    def put_steps(self, steps):
        for step in steps:
            attrs = {"split": "train" if step % 4 else "test"}
            self.client.put(f"{self.name}/{step % 3}", {"x": np.full(2, step)}, step, attrs)

    def create_dataset(self, transform=get_step, **options):
        return VersionDataset(self.client, f"{self.name}/*", transform, **options)

    def test_every_epoch_has_each_selected_version_once(self):
        dataset = self.create_dataset(None, where=lambda info: info.attrs["split"] == "train")
        for options in ({}, {"num_workers": 1, "multiprocessing_context": "spawn"}):
            batches = [batch["x"] for batch in DataLoader(dataset, 4, shuffle=True, **options)]
            assert sorted(torch.cat(batches).tolist()) == [[x, x] for x in range(20) if x % 4]

    def test_batch_is_one_call(self):
        dataset = self.create_dataset()
        with mock.patch.object(self.client, "get_many", wraps=self.client.get_many) as get_many:
            assert len(list(DataLoader(dataset, 8))) == get_many.call_count == 3

    def test_large_samples_are_transformed_before_the_next_are_read(self):
        for step in range(3):
            self.client.put(f"{self.name}/large", bytes(1000), step=step)
        with (
            mock.patch("rostrum._sample_reader._MAX_READ_BYTES", 1500),
            mock.patch.object(self.client, "get_many", wraps=self.client.get_many) as get_many,
        ):
            arguments = self.client, f"{self.name}/large"
            options = {"transform": lambda _: get_many.call_count}
            assert VersionDataset(*arguments, **options).__getitems__(range(3)) == [1, 2, 3]
            batches = StreamDataset(*arguments, "training", **options).load_batches(3)
            assert next(iter(batches))[1].tolist() == [4, 5, 6]

    def test_random_split_divides_the_versions(self):
        parts = torch.utils.data.random_split(self.create_dataset(), [15, 5])
        steps = [torch.cat(list(DataLoader(part, 4))).tolist() for part in parts]
        assert sorted(steps[0] + steps[1]) == list(range(20))

    def test_refresh_appends_new_versions_and_removes_retired_ones(self):
        dataset = self.create_dataset()
        steps = list(dataset)
        self.put_steps([22, 21])
        assert list(dataset) == steps
        dataset.refresh()
        assert list(dataset) == [*steps, 21, 22]
        name, version = dataset.get_key(3)
        self.client.retire(name, version)
        with self.assertRaisesRegex(rostrum.RetiredError, f'version {version} of "{name}"'):
            list(DataLoader(dataset, 4, num_workers=1))
        dataset.refresh()
        assert list(dataset) == [*steps[:3], *steps[4:], 21, 22]

    def test_recreated_stream_is_read_only_after_a_refresh(self):
        dataset = self.create_dataset()
        self.client.delete_stream(self.name)
        self.put_steps([102])
        with self.assertRaisesRegex(rostrum.Error, f'version 1 of "{self.name}/0"'):
            dataset[0]
        dataset.refresh()
        assert list(dataset) == [102]

    def test_dataset_can_begin_empty(self):
        self.client.delete_stream(self.name)
        dataset = self.create_dataset()
        assert list(dataset) == dataset.__getitems__([]) == []
        self.put_steps([1])
        dataset.refresh()
        assert dataset[-1] == dataset[torch.tensor(0)] == 1

    def test_pickled_copy_cannot_refresh_without_its_filter(self):
        copy = pickle.loads(pickle.dumps(self.create_dataset(where=lambda info: info.step == 7)))
        with self.assertRaisesRegex(rostrum.InvalidArgumentError, "where"):
            copy.refresh()
        assert list(copy) == [7]


if __name__ == "__main__":
    unittest.main()
