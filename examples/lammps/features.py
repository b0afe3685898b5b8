"""The reduction that the analysis and the simulation share."""

import numpy as np
from numpy.typing import NDArray

FEATURE_COUNT = 16


def compute_features(positions: NDArray[np.float64], box_length: float) -> NDArray[np.float32]:
    """Return the mean number of neighbors in each distance bin, for a sample of the atoms."""
    centers = positions[:: max(len(positions) // 64, 1)]
    offsets = (centers[:, None] - positions + box_length / 2) % box_length - box_length / 2
    counts, _ = np.histogram(np.linalg.norm(offsets, axis=2), FEATURE_COUNT, (0.8, 2.5))
    return (counts / len(centers)).astype(np.float32)
