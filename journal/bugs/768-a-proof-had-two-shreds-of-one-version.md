# 768. A proof had two shreds of one version

## How it showed

As in [bug 767](767-a-set-beyond-a-gap-kept-no-shred.md), but the first version had four sets. Every node kept a true proof whose shreds were sets 0 and 3 of that version. An independent test of the wire found it, on real processes.

## Cause

The second version had no shred on disk, so the comparison lent its header one from beyond a gap.

## Fix

That of bug 767: every header now has a shred that ids tie to it. The lending stays as a last resort, for a store that was written before or has lost the shred, since a true proof is better than silence.
A node cannot tell whether a peer's proof in format 3 has such a shred, as that would take every header between the two. It adopts the proof, whose headers convict the signer all the same. [The design](../evidence-by-signer.md) has the options.

## Tests

`a_set_beyond_a_gap_keeps_a_shred_of_its_own_version`. The case that showed the bug passes on real processes.

## Cost

That of bug 767.
