"""A program for `rostrum worker`. If the marker file exists, it kills its worker, once.

A new producer relies on lineage only if its sample is expected to end within `failure_timeout`.
So this program imports no NumPy, and copies the output that the test has saved for the step.
"""

import hashlib
import json
import os
import signal
import sys
from pathlib import Path


def compute_digest(chunks):
    return hashlib.sha256(b"|".join(map(bytes, chunks))).hexdigest()


if __name__ == "__main__":
    marker, saved_outputs, parameters_path, output, *inputs = map(Path, sys.argv[1:])
    if marker.exists():
        marker.unlink()
        os.kill(os.getppid(), signal.SIGKILL)
    parameters = json.loads(parameters_path.read_text())
    if compute_digest(map(Path.read_bytes, inputs)) == parameters["input_digest"]:
        output.write_bytes((saved_outputs / str(parameters["step"])).read_bytes())
    else:
        output.write_bytes(b"incorrect inputs")
