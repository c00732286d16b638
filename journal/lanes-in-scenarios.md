# Lanes in scenarios and in the checker

**The problem.** The script, the record and the checker assumed one block a slot and one root. Every existing scenario had to keep its meaning.

The script and the record hold places, as the protocol does, and a cut is recorded as one entry for each lane. So the record's format did not change. For
`forks-and-restarts`, `consensus-slots` and `followers-killed` at 30 nodes, the entries before and after were the same, but for the two new fields. The other
way was to split a record by lane and check each part. That would have counted faults and costs once for each lane, and readiness is about all lanes at once.

| question | choice | why |
| --- | --- | --- |
| Which block can a leader know of? | The latest of its lane that is sure to be obtainable, as with one lane. | Under a rule by distance, no leader of a streamed scenario knows the block before its own, so half of all blocks would lose. A parent that has not arrived is also the harder case. |
| Whom does a fault in mid-slot spare? | The leader of lane 0 only. | In `all-propose` every node leads, and the second crash would have picked nobody. |
| What must a returning leader have fetched? | Every block of the other lanes since its fault, and its own lane's chain. | Relying on a block wrongly fails the run, and passing over one costs nothing. |
| Where does the launcher get a place? | From the event's slot and lane. | The id holds it too, but then a node that gave a wrong lane would pass. |

**Two mistakes.** Under consensus only lane 0's leader opened a slot on time, so the others were asked to publish one that they had not opened. The random
search showed that on its seeds 23 and 24. And I took a proof from the API to name a place, where it names a slot; the checker called those false reports.

The script allows a returning leader 200 Mbit/s for catching up. At 80 MB/s it therefore never counts as recovered, and its later blocks are measured but not rooted.

The random search runs a third of its seeds again with lanes. Seeds 224 and 293 then showed a third mistake: the checker held a fast clock's premature reports in all
lanes together to the allowance of one. Each lane now has that allowance, and seeds 0 to 299 pass.
