"""Judges a record of a run against the promises. It never talks to a node.

`safety` must hold at every instant, on any machine. `liveness` must hold once faults have ended and
the nodes have had time. `timing` measures what depends on the machine.
"""
