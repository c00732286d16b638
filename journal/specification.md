# Specifying the two waves

Version 2 made the part on which all nodes must agree much larger: zones, budgets from credible links, two rounds of
sharing out duty, and a compressed map. A node that differs from its peers by one unit in one chance sends shreds to the
wrong children, and nothing but loss would show it.

## Compressed maps

DEFLATE has many encodings of the same bytes, so a map's datagrams cannot be computed from the map.

| option | why not, or why |
| --- | --- |
| Specify one compressor's output | It would freeze one release of one library, and a second implementation would have to port it. |
| Sign the inflated bytes | A node would have to inflate a peer's bytes before it knew that the leader had made them. |
| Sign the bytes as sent, and fix only what they inflate to | Chosen. Nodes pass parts on unchanged. The vectors give the compressed bytes as inputs. |

Decoders may still disagree about a stream that is barely valid. Only a leader can sign one, and it spoils only its own
slot. The audit sends nodes maps that zlib made, at levels 0 and 9, and reads theirs with zlib.

## What was checked

- The audit's Python was written from the text of `docs/protocol.md`, and matched the vectors without a correction to
  either. The same person wrote both after reading the Rust, so this is weaker evidence than a stranger's success.
- Five example maps cannot reach every corner, so the two implementations were once compared on 4,000 random clusters of 1
  to 300 members, with extreme stakes, links, settings and maps. They agreed on every landmark, budget and chance, and on all
  12,000 trees. That comparison is not kept as a test, since it needs both languages in one run.

## What version 2 promises less firmly

In version 1 a set was rebuilt from any `k` true shreds, whatever else arrived. That still holds against strangers, and
against validators that are not the shred's parent. But a parent's garbled bare shred cannot be told from a true one, so it
costs the node spare shreds until that parent has been found and refused. The audit has a separate test for this case.
