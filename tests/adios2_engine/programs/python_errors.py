"""Makes calls that the engine does not support, and prints each outcome as a line of JSON."""

import json

import adios2
import numpy as np
from adios2.bindings import Mode, StepMode

adios = adios2.Adios()


def open_engine(label, mode, **parameters):
    io = adios.declare_io(label)
    io.set_engine("Rostrum")
    io.set_parameters(parameters)
    return io, io.open("data.bp", mode)


def print_outcome(label, function):
    try:
        outcome = str(function())
    except (RuntimeError, ValueError) as error:
        outcome = str(error)
    print(json.dumps([label, outcome]))


print_outcome("parameter", lambda: open_engine("parameter", Mode.Write, AsyncWrite="perhaps"))
print_outcome("space", lambda: open_engine("space", Mode.Write, Space="none", CallTimeoutSecs="0"))
writer_io, writer = open_engine("writer", Mode.Write)
print_outcome("random access", lambda: open_engine("random access", Mode.ReadRandomAccess))
reader_io, reader = open_engine("reader", Mode.Read)
print_outcome("no step", lambda: reader.begin_step(StepMode.Read, 0.0))
print_outcome("early end", writer.end_step)

values = np.arange(6.0)
writer.put(writer_io.define_variable("x", values, [6], [0], [6]), values)  # It begins a step.
print_outcome("nested step", writer.begin_step)
writer.close()

while "OK" not in str(reader.begin_step(StepMode.Read, 0.0)):
    pass
variable, result = reader_io.inquire_variable("x"), np.zeros(6)
variable.set_selection([[4], [3]])
print_outcome("box", lambda: reader.get(variable, result))
variable.set_block_selection(1)
print_outcome("block", lambda: reader.get(variable, result))
variable.set_selection([[0], [6]])
variable.set_step_selection([1, 1])
print_outcome("step selection", lambda: reader.get(variable, result))
variable.set_step_selection([0, 1])
print_outcome("put", lambda: reader.put(variable, result))
print_outcome("result", lambda: reader.get(variable, result, Mode.Sync) or result.tolist())
reader.end_step()
print_outcome("late get", lambda: reader.get(variable, result))
print_outcome("end", reader.begin_step)
reader.close()
