"""A second implementation of the wire protocol, written from docs/protocol.md alone."""
