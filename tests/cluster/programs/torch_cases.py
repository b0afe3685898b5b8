"""The cases of test_torch.py that run inside the interpreter that has PyTorch."""

import collections
import importlib
import itertools
import math
import queue
import threading
import unittest
import warnings
from unittest import mock

import numpy as np
import torch

import rostrum
import rostrum.torch
from rostrum.torch import StreamDataset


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


class ClientTestCase(unittest.TestCase):
    def setUp(self):
        self.client = rostrum.connect()
        self.name = self._testMethodName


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


class Prefetcher:
    """Like Lightning's, it fetches ahead in each epoch. It keeps only converted batches."""

    def __init__(self, batches, depth=1):
        self._batches = batches
        self._depth = depth

    def __iter__(self):
        self._iterator = (batch.clone() for batch in self._batches)
        self._queue = collections.deque(itertools.islice(self._iterator, self._depth))
        return self

    def __next__(self):
        self._queue.extend(itertools.islice(self._iterator, 1))
        if not self._queue:
            raise StopIteration
        return self._queue.popleft()


def prefetch_with_growing_queue(batches):
    clones, buffer = map(torch.clone, batches), collections.deque()
    while buffer.extend(itertools.islice(clones, 2)) or buffer:
        yield buffer.popleft()


def clone_all_batches(batches):
    clones = {}
    for index, batch in enumerate(batches):
        clones[index] = batch.clone()
    return clones.values()


def prefetch_in_thread(batches):
    buffer = queue.Queue()

    def fill_buffer():
        for batch in itertools.chain(batches, [None]):
            buffer.put(batch)

    threading.Thread(target=fill_buffer, daemon=True).start()
    while (batch := buffer.get()) is not None:
        yield batch


class DatasetTest(ClientTestCase):
    def setUp(self):
        super().setUp()
        warnings.filterwarnings("ignore", "commit")
        self.trained_steps = []
        self.put_steps(range(24))

    def put_steps(self, steps):
        self.client.create_stream(self.name, until_consumed=["training"])
        for step in steps:
            self.client.put(f"{self.name}/0", b"", step=step)

    def create_dataset(self, **options):
        return StreamDataset(
            self.client, f"{self.name}/*", "training", lambda sample: sample.step, **options
        )

    def list_unacknowledged(self):
        ranges = self.client.list_unacknowledged(f"{self.name}/*", "training").ranges
        return [
            self.client.stat(name, version).step
            for name, versions in ranges
            for version in versions
        ]

    def train_and_commit(self, dataset, batch, **options):
        self.trained_steps += batch.tolist()
        dataset.commit(**options)
        assert self.trained_steps + self.list_unacknowledged() == list(range(24))

    def check_prefetcher(self, wrap):
        dataset = self.create_dataset()
        for batch in wrap(dataset.load_batches(4, idle_timeout=0)):
            self.train_and_commit(dataset, batch)
        assert len(self.trained_steps) == 24

    def test_commit_omits_one_prefetched_batch(self):
        self.check_prefetcher(Prefetcher)

    def test_commit_omits_three_prefetched_batches(self):
        self.check_prefetcher(lambda batches: Prefetcher(batches, 3))

    def test_commit_omits_the_batches_of_a_thread(self):
        self.check_prefetcher(prefetch_in_thread)

    def test_commit_omits_a_queue_that_grows(self):
        self.check_prefetcher(prefetch_with_growing_queue)

    def test_commit_omits_an_iteration_that_a_list_buffers(self):
        self.check_prefetcher(list)

    def test_commit_omits_an_iteration_that_a_function_buffers(self):
        self.check_prefetcher(clone_all_batches)

    def test_commit_omits_an_iteration_that_a_comprehension_buffers(self):
        dataset = self.create_dataset()
        for clone in [batch.clone() for batch in dataset.load_batches(4, idle_timeout=0)]:
            self.train_and_commit(dataset, clone)

    def test_commit_omits_a_copied_lookahead(self):
        dataset = self.create_dataset()
        batches = dataset.load_batches(4, idle_timeout=0)
        next_batch = next(batches).clone()
        for _ in range(5):
            batch, next_batch = next_batch, next(batches).clone()
            self.train_and_commit(dataset, batch)

    def test_plain_loop_commits_after_several_iterations(self):
        dataset = self.create_dataset()
        for _ in range(2):
            for batch in itertools.islice(dataset.load_batches(4), 3):
                self.trained_steps += batch.tolist()
        dataset.commit()
        assert self.list_unacknowledged() == []

    def test_commit_omits_the_lookahead_of_a_loop(self):
        dataset = self.create_dataset()
        for batch, _ in itertools.pairwise(dataset.load_batches(4, idle_timeout=0)):
            self.train_and_commit(dataset, batch)
        assert len(self.trained_steps) == 20

    def test_commit_before_the_first_step_omits_the_prefetched_batch(self):
        dataset = self.create_dataset()
        iter(Prefetcher(dataset.load_batches(4)))
        self.train_and_commit(dataset, torch.empty(0))

    def test_batch_that_an_epoch_drops_returns(self):
        self.check_epochs(prefetch_depth=1)

    def test_epochs_without_prefetching_repeat_no_batch(self):
        self.check_epochs(prefetch_depth=0)

    def check_epochs(self, prefetch_depth):
        dataset = self.create_dataset()
        batches = Prefetcher(dataset.load_batches(4, idle_timeout=0), prefetch_depth)
        for _ in range(3):
            for batch in itertools.islice(batches, 2):
                self.train_and_commit(dataset, batch)
        assert len(self.trained_steps) == 24

    def test_plain_loop_commits_several_batches_at_once(self):
        dataset = self.create_dataset()
        for index, batch in enumerate(dataset.load_batches(4, idle_timeout=0)):
            if index % 3 == 2:
                self.train_and_commit(dataset, batch)
            else:
                self.trained_steps += batch.tolist()
        assert self.list_unacknowledged() == []

    def test_batch_count_is_exact_behind_a_prefetcher(self):
        dataset = self.create_dataset()
        batches = list(itertools.islice(Prefetcher(dataset.load_batches(4), 2), 3))
        self.train_and_commit(dataset, torch.cat(batches), batch_count=3)

    def test_unordered_loading_acknowledges_what_was_yielded(self):
        dataset = self.create_dataset()
        for batch in dataset.load_batches(4, idle_timeout=0, num_workers=2, in_order=False):
            self.train_and_commit(dataset, batch)
        assert len(self.trained_steps) == 24

    def check_rest_is_trained_once(self, dataset):
        for batch in dataset.load_batches(2, idle_timeout=0):
            self.trained_steps += batch.tolist()
        dataset.commit()
        assert sorted(self.trained_steps) == list(range(24))
        assert self.list_unacknowledged() == []

    def check_break_before_training(self, passes_count):
        dataset = self.create_dataset()
        for _ in range(3):
            for index, batch in enumerate(dataset.load_batches(2)):
                if index == 2:
                    break
                self.train_and_commit(
                    dataset, batch, batch_count=index + 1 if passes_count else None
                )
        self.check_rest_is_trained_once(dataset)

    def test_batch_count_omits_the_batch_of_a_break(self):
        self.check_break_before_training(passes_count=True)

    def test_commit_after_each_step_omits_the_batch_of_a_break(self):
        self.check_break_before_training(passes_count=False)

    def check_zip(self, reuses_iterator):
        dataset = self.create_dataset()
        batches = dataset.load_batches(2)
        for _ in range(2):
            batches = batches if reuses_iterator else dataset.load_batches(2)
            for (_, batch), _ in zip(enumerate(batches), range(3), strict=False):
                self.trained_steps += batch.tolist()
            del batch
            dataset.commit()
            self.assertCountEqual(self.trained_steps + self.list_unacknowledged(), range(24))
        self.check_rest_is_trained_once(dataset)

    def test_batch_that_zip_drops_returns_in_the_next_iteration(self):
        self.check_zip(reuses_iterator=False)

    def test_batch_that_zip_drops_returns_in_the_same_iteration(self):
        self.check_zip(reuses_iterator=True)

    def check_zip_over_reused_wrapper(self, wrap):
        dataset = self.create_dataset()
        batches = wrap(dataset.load_batches(1))
        self.train_and_commit(dataset, next(batches))
        for _ in range(3):
            for batch, _ in zip(batches, range(3), strict=False):
                self.trained_steps += batch.tolist()
                dataset.commit()
                assert {*self.trained_steps, *self.list_unacknowledged()} == set(range(24))
        return dataset

    def test_batch_that_zip_drops_from_a_reused_map_returns(self):
        dataset = self.check_zip_over_reused_wrapper(lambda items: map(torch.Tensor.cpu, items))
        self.check_rest_is_trained_once(dataset)

    def test_batch_that_zip_drops_from_a_reused_starmap_returns(self):
        dataset = self.check_zip_over_reused_wrapper(
            lambda items: itertools.starmap(lambda _, item: item, enumerate(items))
        )
        self.check_rest_is_trained_once(dataset)

    def test_batch_that_zip_drops_from_a_reused_generator_returns(self):
        dataset = self.check_zip_over_reused_wrapper(lambda items: (item.cpu() for item in items))
        self.check_rest_is_trained_once(dataset)

    def test_batch_that_zip_drops_from_a_prefetching_generator_stays(self):
        self.check_zip_over_reused_wrapper(
            lambda items: (item for item, _ in itertools.pairwise(items))
        )

    def test_commit_during_the_fetch_of_a_batch_counts_no_further_batch(self):
        dataset = self.create_dataset()
        batches = dataset.load_batches(2)
        batch, _ = next(batches), next(batches)
        # Another thread can commit when the ledger has the next batch, but the counter has not.
        with mock.patch.object(
            dataset._ledger.counter,
            "record_batch",
            lambda *_: self.train_and_commit(dataset, batch, batch_count=1),
        ):
            next(batches)

    def test_zip_drops_no_batch_of_its_last_argument(self):
        dataset = self.create_dataset()
        for _, batch in zip(range(3), dataset.load_batches(2), strict=False):
            self.trained_steps += batch.tolist()
        self.train_and_commit(dataset, torch.empty(0))

    def test_repeat_of_a_failed_commit_counts_no_further_batch(self):
        dataset = self.create_dataset()
        batch, *_ = dataset.load_batches(4, idle_timeout=0)
        failure = {"attribute": "acknowledge_samples", "side_effect": rostrum.UnavailableError}
        with mock.patch.object(dataset._planner, **failure), self.assertRaises(rostrum.Error):
            dataset.commit()
        self.train_and_commit(dataset, batch)

    def test_inspected_batch_is_yielded_again(self):
        dataset = self.create_dataset()
        next(iter(dataset.load_batches(4)))
        self.check_rest_is_trained_once(dataset)

    def test_iteration_continues_after_a_nested_one(self):
        dataset = self.create_dataset()
        for batch in dataset.load_batches(2, idle_timeout=0):
            self.trained_steps += batch.tolist()
            dataset.commit()
            assert sorted(self.trained_steps + self.list_unacknowledged()) == list(range(24))
            if len(self.trained_steps) == 4:
                next(dataset.load_batches(4))
        self.check_rest_is_trained_once(dataset)

    def test_each_call_has_its_own_batch_size(self):
        dataset = self.create_dataset()
        self.train_and_commit(dataset, next(dataset.load_batches(2)))
        assert [len(batch) for batch in dataset.load_batches(8, idle_timeout=0)] == [8, 8]

    def test_names_take_turns_across_rounds(self):
        for step, index in itertools.product(range(3), range(1, 100)):
            self.client.put_async(f"{self.name}/{index}", b"", step=step)
        self.client.flush()
        batches = itertools.islice(self.create_dataset().load_batches(), 200)
        assert list(map(int, batches)) == [0] * 100 + [1] * 100

    def test_samples_are_acknowledged_when_they_leave_the_window(self):
        dataset = self.create_dataset(window=4)
        for _ in itertools.islice(dataset.load_batches(), 12):
            dataset.commit()
        assert self.list_unacknowledged() == list(range(2, 24))

    def test_recreated_stream_is_read_from_its_start(self):
        dataset = self.create_dataset()
        batches = dataset.load_batches(4, idle_timeout=0)
        next(batches)
        self.client.delete_stream(self.name)
        self.put_steps(range(100, 108))
        dataset.commit()
        assert self.list_unacknowledged() == list(range(100, 108))
        assert torch.cat(list(batches)).tolist() == list(range(100, 108))

    def test_rollback_removes_prefetched_and_replayed_samples(self):
        dataset = self.create_dataset(window=8)
        batches = dataset.load_batches(2, idle_timeout=0, num_workers=1, prefetch_factor=8)
        list(itertools.islice(batches, 9))
        self.client.retire_after_step(f"{self.name}/*", 5)
        self.put_steps(range(100, 108))
        assert set(torch.cat(list(batches)).tolist()) - set(range(6)) == set(range(100, 108))

    def test_complete_steps_omits_abandoned_steps(self):
        self.client.delete_stream(self.name)
        self.put_steps([])
        run = self.client.begin_run(self.name, name_count=2)
        for rank, step in [(0, 1), (1, 1), (0, 2), (0, 3), (1, 3), (1, 4)]:
            self.client.put(f"{self.name}/{rank}", b"", step=step, run=run.id)
        dataset = self.create_dataset(complete_steps=True)
        assert sorted(map(int, itertools.islice(dataset.load_batches(), 4))) == [1, 1, 3, 3]
        dataset.commit(batch_count=4)
        assert list(dataset.load_batches(idle_timeout=0)) == []
        assert self.list_unacknowledged() == [4]
        self.client.close_stream(self.name)
        assert list(dataset.load_batches()) == []
        assert self.list_unacknowledged() == []

    def test_shuffle_yields_each_sample_once_in_the_order_of_its_seed(self):
        orders = [
            torch.cat(
                list(self.create_dataset(shuffle=True, seed=seed).load_batches(4, idle_timeout=0))
            ).tolist()
            for seed in (1, 1, 2)
        ]
        assert orders[0] == orders[1] != orders[2]
        assert orders[0] != sorted(orders[0]) == list(range(24))

    def test_window_outlasts_an_idle_stream(self):
        dataset = self.create_dataset(window=8, replay_count=4)
        dataset.commit(len(list(dataset.load_batches(4, idle_timeout=0))))
        assert self.list_unacknowledged() == list(range(16, 24))
        self.put_steps(range(24, 28))
        self.client.close_stream(self.name)
        batches = list(dataset.load_batches(4))
        assert set(range(24, 28)) < set(torch.cat(batches).tolist()) <= set(range(20, 28))
        dataset.commit(len(batches))
        assert self.list_unacknowledged() == []


if __name__ == "__main__":
    unittest.main()
