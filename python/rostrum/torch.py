"""Trains PyTorch models from a space, and stores their state. Importing it imports PyTorch."""

from rostrum._stream_dataset import BatchLoader, StreamDataset
from rostrum._training_state import get_state, put_state
from rostrum._version_dataset import VersionDataset

__all__ = ["BatchLoader", "StreamDataset", "VersionDataset", "get_state", "put_state"]
