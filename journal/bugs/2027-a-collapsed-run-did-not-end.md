# 2027. A collapsed run did not end

## How it showed

After 128 nodes had collapsed, `kestrel cluster` went on for minutes beyond `settle_s`. Four nodes show it too, if one has a thousandth of a core:
a run whose deadline was at 6 s was still waiting after 100 s.

## Cause

The deadline bounded the wait for nodes to catch up, but not the last reads. Those ask every node for every rooted block in turn, and a
node that is far behind its socket takes long over each answer.

## Fix

If a node that must catch up has not rooted the chain 10 s after the deadline, all of that host's last reads stop. The checker reports what was left unread.
The reads of a run in which every node has caught up are not limited, since gigabytes may rightly take long.

## Tests

`cluster::a_run_that_has_collapsed_ends_soon_after_its_deadline`. The run of 128 nodes was not repeated.

## Cost

A run that has failed anyway may now also have gaps in its record, and so prove nothing about integrity.
