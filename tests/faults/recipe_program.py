"""A program for `rostrum worker`. If the marker file exists, it kills its worker, once."""

import json
import os
import signal
import sys
from pathlib import Path

from lineage_space import expand_bytes

if __name__ == "__main__":
    marker, parameters, output, *inputs = map(Path, sys.argv[1:])
    if marker.exists():
        marker.unlink()
        os.kill(os.getppid(), signal.SIGKILL)
    chunks = map(Path.read_bytes, inputs)
    output.write_bytes(expand_bytes(chunks, json.loads(parameters.read_text())))
