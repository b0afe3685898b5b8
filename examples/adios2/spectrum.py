"""Prints how two Fourier modes of heat.cc decay. Several copies of it would share the steps."""

import numpy as np

import rostrum


def main() -> None:
    print("step  mode 1    mode 4")
    with rostrum.connect() as client, client.subscribe_steps("heat", group="spectrum") as steps:
        for step in steps:
            temperature = step.read("T")  # The whole field, from any number of writers.
            amplitudes = 2 * np.abs(np.fft.fft2(temperature, norm="forward"))
            print(f"{step.step:4}  {amplitudes[1, 1]:.6f}  {amplitudes[4, 4]:.6f}", flush=True)
            step.ack()


if __name__ == "__main__":
    main()
