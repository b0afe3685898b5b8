"""The `rostrum` console script. It is outside the package so that it does not import NumPy."""

import os
import signal
import sys


def main() -> None:
    # Python ignores these signals, and exec would preserve that.
    for signal_number in (signal.SIGPIPE, signal.SIGXFSZ):
        signal.signal(signal_number, signal.SIG_DFL)
    executable = os.path.join(os.path.dirname(__file__), "rostrum", "bin", "rostrum")
    os.execv(executable, [executable, *sys.argv[1:]])
