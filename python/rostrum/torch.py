"""Trains PyTorch models from a stream, and stores their state. Importing it imports PyTorch."""

from rostrum._stream_dataset import BatchLoader, StreamDataset
from rostrum._training_state import get_state, put_state

__all__ = ["BatchLoader", "StreamDataset", "get_state", "put_state"]
