"""Measures the hand-off of NumPy arrays through Rostrum and its peers, side by side."""
