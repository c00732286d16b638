# Congestion

Near its limit the network took lateness for loss, sent more, and collapsed. [The policy](../docs/control-loop.md) now has each node
measure what it carries, and has the waves and repair keep to that.
