"""Uses only ADIOS2's Python module. Usage: python_stream.py write|write-global|read ENGINE NAME"""

import sys

import adios2
import numpy as np

mode, engine, name = sys.argv[1:]
adios = adios2.Adios()
io = adios.declare_io("stream")
io.set_engine(engine)

if mode == "read":
    with adios2.Stream(io, name, "r") as stream:
        for _ in stream.steps():
            print(stream.current_step(), stream.available_variables())
            print(stream.available_attributes(), stream.read_attribute("origin"))
            for variable in sorted(stream.available_variables()):
                print(variable, np.asarray(stream.read(variable)).tolist())
                print(stream.engine.blocks_info(variable, stream.current_step()))
            print(stream.read("field", start=[1, 2], count=[3, 4]).tolist())
            if "particles" in stream.available_variables():
                print(stream.read("particles", block_id=1).tolist())
                print(stream.read("field", block_id=1).tolist())
else:
    random = np.random.default_rng(1)
    with adios2.Stream(io, name, "w") as stream:
        stream.write_attribute("origin", np.array([0.5, 1.5]))
        for _ in stream.steps(3):
            for start, length in [(0, 2), (2, 4)]:
                stream.write("field", random.random((length, 7)), [6, 7], [start, 0], [length, 7])
                if mode == "write":
                    stream.write("particles", random.integers(100, size=length), [], [], [length])
            stream.write("energy", np.array(random.random()))
            stream.write("title", f"step {stream.current_step()}")
