"""ADIOS2's SST engine over TCP sockets. It keeps one copy, in the producer's process."""

import os

from handoff.systems import Array, BaseConsumer, BaseProducer, Endpoint

# By default, the libraries below ADIOS2 contact public format servers.
for variable in "ADIOS2_IP", "ATOM_SERVER_HOST", "FORMAT_SERVER_HOST":
    os.environ[variable] = "127.0.0.1"

from adios2 import bindings as adios2  # noqa: E402

PARAMETERS = {
    "DataTransport": "WAN",
    "WANDataTransport": "sockets",
    "SpeculativePreloadMode": "OFF",
    "StatsLevel": "0",
}


class SstEndpoint(Endpoint):
    def open_engine(self, mode: adios2.Mode) -> None:
        self.adios = adios2.ADIOS()
        self.io = self.adios.DeclareIO("handoff")
        self.io.SetEngine("SST")
        self.io.SetParameters(PARAMETERS)
        self.engine = self.io.Open(str(self.setup.directory / f"pair{self.pair_index}"), mode)


class Producer(SstEndpoint, BaseProducer):
    def connect(self) -> None:
        self.open_engine(adios2.Mode.Write)
        array = self.allocate_array()
        self.variable = self.io.DefineVariable("data", array, array.shape, [0], array.shape, True)

    def put(self, index: int, array: Array) -> None:
        self.engine.BeginStep()
        self.engine.Put(self.variable, array, adios2.Mode.Deferred)
        self.engine.EndStep()


class Consumer(SstEndpoint, BaseConsumer):
    def connect(self) -> None:
        self.open_engine(adios2.Mode.Read)
        self.array = self.allocate_array()

    def receive(self, index: int) -> Array:
        self.engine.BeginStep()
        self.engine.Get(self.io.InquireVariable("data"), self.array, adios2.Mode.Sync)
        return self.array

    def release(self, index: int) -> None:
        self.engine.EndStep()
