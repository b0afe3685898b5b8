"""Workloads that fill a space of capacity_space.py, and must then finish."""

import collections

from capacity_space import Request


class Ranks:
    """The ranks of one run. The slow ones attempt a put in `slow_rate` of the rounds."""

    def __init__(self, space, generator, size, step_count, required_count, has_consumer):
        self.space, self.size, self.step_count = space, size, step_count
        self.required_count, self.has_consumer = required_count, has_consumer
        count = generator.randint(4, 12)
        slow_count, slow_rate = generator.randrange(count), generator.choice([1, 0.5, 0.1])
        self.rates = [slow_rate if rank < slow_count else 1 for rank in range(count)]
        self.next_steps, self.first_live_step = [0] * count, 0
        self.versions = collections.defaultdict(list)

    def put_next_steps(self, is_exhaustive):
        put_count, count = 0, len(self.rates)
        for rank, rate in enumerate(self.rates):
            step, lowest_step = self.next_steps[rank], min(self.next_steps)
            if step == self.step_count or not (is_exhaustive or self.space.random.random() < rate):
                continue
            request = Request("snapshot", self.size, producer_index=rank)
            live_count = step - self.first_live_step
            mean_count = sum(self.next_steps) // count - self.first_live_step
            is_near_mean = mean_count - 1 <= live_count <= mean_count * 7 // 4 + 1
            if self.has_consumer and live_count == 0:
                request.purpose = "lagging"
            elif not self.has_consumer and step == lowest_step < max(self.next_steps):
                request.purpose = "late_step"
            elif step > lowest_step and live_count >= self.required_count and not is_near_mean:
                request.reserved_version_count = self.required_count * (count - 1)
            if version := self.space.put_version(request):
                self.versions[step].append(version)
                self.next_steps[rank] += 1
                put_count += 1
        return put_count

    def retire_first_step(self):
        for version in self.versions.pop(self.first_live_step):
            self.space.retire_version(version)
        self.first_live_step += 1


class Pipeline:
    """Ranks, an analysis of whole steps, and a training stage that is stalled until the fault."""

    def __init__(self, space, generator):
        self.space, size = space, generator.randint(400, 1500)
        self.ranks = Ranks(space, generator, size, 0, required_count=2, has_consumer=True)
        self.rank_count = len(self.ranks.rates)
        self.batch_size = self.rank_count * generator.randint(1, 3)
        step_count = 6 * (int(space.get_usable_bytes("snapshot") / size / self.rank_count) // 2 + 1)
        self.ranks.step_count = step_count
        self.output_size = int(size * generator.uniform(0.1, 0.8))
        self.model_size = int(size * generator.uniform(0.3, 2))
        self.outputs, self.output_count = [], 0
        self.model = space.put_version(Request("model", self.model_size))

    def run_round(self, is_stalled, is_exhaustive):
        count = self.ranks.put_next_steps(is_exhaustive)
        for _ in range(self.rank_count):
            if min(self.ranks.next_steps) == self.ranks.first_live_step:
                break
            rank = self.output_count % self.rank_count
            purpose = "lagging" if len(self.outputs) < self.rank_count else "put"
            request = Request("reduced", self.output_size, purpose, producer_index=-rank)
            if not (version := self.space.put_version(request)):
                break
            self.outputs.append(version)
            self.output_count += 1
            count += 1
            if self.output_count % self.rank_count == 0:
                self.ranks.retire_first_step()
        if not is_stalled and len(self.outputs) >= self.batch_size:
            size = self.model_size + self.space.random.randrange(20)  # As a pickle's size varies.
            request = Request("model", size, replaced_size=self.model.size)
            if model := self.space.put_version(request):
                for version in [self.model, *self.outputs[: self.batch_size]]:
                    self.space.retire_version(version)
                self.model, self.outputs = model, self.outputs[self.batch_size :]
                count += 1
        return count

    def is_finished(self):
        return self.ranks.first_live_step == self.ranks.step_count and not self.outputs


class RetainedOutputs:
    """One retained output precedes the acknowledgement of each input of a full space."""

    def __init__(self, space, generator):
        self.space, self.size, self.inputs = space, generator.randint(400, 1500), []
        self.output_size = int(self.size * generator.uniform(0.1, 0.8))
        self.is_filled = False

    def run_round(self, is_stalled, is_exhaustive):
        if is_stalled:
            request = Request("input", self.size)
            version = None if self.is_filled else self.space.put_version(request)
            self.inputs += [version] if version else []
            self.is_filled |= is_exhaustive and not version
            return int(bool(version))
        if self.inputs and self.space.put_version(Request("result", self.output_size)):
            self.space.retire_version(self.inputs.pop(0))
            return 1
        return 0

    def is_finished(self):
        return not self.inputs


class RetainedSteps:
    """Ranks with `keep_steps`, whose retained steps take 30% to 75% of the usable capacity."""

    def __init__(self, space, generator):
        self.ranks = Ranks(space, generator, 0, 0, required_count=0, has_consumer=False)
        self.ranks.size = generator.randint(400, 1000)
        step_size = self.ranks.size * len(self.ranks.rates)
        usable_bytes = space.get_usable_bytes("snapshot")
        self.keep_steps = max(1, int(generator.uniform(0.3, 0.75) * usable_bytes / step_size))
        self.ranks.required_count = self.keep_steps + 2

    def run_round(self, is_stalled, is_exhaustive):
        self.ranks.step_count = (3 if is_stalled else 5) * self.keep_steps
        count = self.ranks.put_next_steps(is_exhaustive)
        while min(self.ranks.next_steps) - self.ranks.first_live_step > self.keep_steps:
            self.ranks.retire_first_step()
        return count

    def is_finished(self):
        return min(self.ranks.next_steps) == 5 * self.keep_steps


class GrowingVersions:
    """Names with `keep_last=1` grow until they are refused. Only the repair is checked."""

    def __init__(self, space, generator):
        self.space, size = space, generator.randint(2000, 4000)
        count = int(0.8 * space.get_usable_bytes("mesh") / size)
        self.versions = [space.put_version(Request("mesh", size)) for _ in range(count)]

    def run_round(self, is_stalled, is_exhaustive):
        count = 0
        for index, old in enumerate(self.versions):
            if not old or not is_stalled:
                continue
            if new := self.space.put_version(Request("mesh", old.size + 200, "put", old.size)):
                self.space.retire_version(old)
                self.versions[index] = new
                count += 1
        return count

    def is_finished(self):
        return True
