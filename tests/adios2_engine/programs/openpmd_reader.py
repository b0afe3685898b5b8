"""Prints a digest of each array of an openPMD series. Usage: openpmd_reader.py NAME"""

import hashlib
import sys

import openpmd_api

series = openpmd_api.Series(sys.argv[1], openpmd_api.Access.read_linear)
for iteration in series.read_iterations():
    records = dict(iteration.meshes.items())
    for species_name, species in iteration.particles.items():
        records |= {f"{species_name}/{name}": record for name, record in species.items()}
    arrays = {
        f"{name}/{axis}": component.load_chunk()
        for name, record in records.items()
        for axis, component in record.items()
    }
    print("iteration", iteration.iteration_index, iteration.time, flush=True)
    iteration.close()
    for name, array in arrays.items():
        print("array", repr(name), array.shape, hashlib.sha256(array.tobytes()).hexdigest())
series.close()
