"""Overlapping faults on hosts that each have a network namespace and a disk image. See README.md."""
