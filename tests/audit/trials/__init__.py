"""Trials that are too long or too heavy for CI. `just trials` runs them."""
