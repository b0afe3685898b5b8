"""Synced files on the local disk, read without the page cache as another host would read them."""

import os

from handoff.systems import Array, BaseConsumer, BaseProducer


class Producer(BaseProducer):
    def put(self, index: int, array: Array) -> None:
        path = f"{self.setup.directory}/{self.pair_index}.{index}"
        with open(path, "wb") as file:
            file.write(array)
            file.flush()
            os.fsync(file.fileno())
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        self.pipe.send(path)


class Consumer(BaseConsumer):
    def connect(self) -> None:
        self.array = self.allocate_array()

    def receive(self, index: int) -> Array:
        self.path = self.pipe.recv()
        with open(self.path, "rb") as file:
            file.readinto(self.array)
        return self.array

    def release(self, index: int) -> None:
        os.remove(self.path)
