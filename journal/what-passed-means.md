# What PASSED means

**The problem.** A review ran five scenarios that the checker should have failed. It passed one in which 33 of 38 blocks were refused and 3 were judged, one in which no block came within 1 s of its last byte,
and one in which a third of the offered bytes were signed. Each promise had held, for the few blocks that it covered. Bugs 3403 and 3404 are the same fault.

**The rule.** Every block of an honest leader that was neither down nor cut off is on time, late, cut or refused. Two more counts overlap those: slow to leave, and unjudged.
All but the first two must be 0, unless the scenario's `[allow]` table says otherwise.

| option | verdict |
| --- | --- |
| Have the checker work out which refusals a fault requires. | No. That is one more model of the node, and its excuses are what went wrong. |
| Let an allowance also excuse the timeliness finding of a refused block. | No. Overloads would then exit with 0, but a scenario could switch a promise off. |
| Make the shortfall a finding against timeliness. | No. A block that is outside the bounds breaks no promise, and the report should not say so. It is a concern of its own. |
| Shares in place of counts. | Not needed so far. `"all"` covers the scenarios that are outside the bounds throughout. |

A leader that is cut off counts as down, as it does in promise 3. One that has restarted and is not ready yet does not, so its refusals need an allowance.

## What the stricter verdict found

53 of 331 tests failed at first. None showed a new bug of the node.

- Most had blocks that were unjudged on purpose, as with a fifth of the stake withholding. Those tests assert `worst_block_on_time` besides, which covers the unjudged blocks.
- `rough-links` judged 18 of its 91 blocks, and `followers-killed` 5 of 25. Their garblers and their one dead validator are over a tenth of the keys.
- Leaders with a slowed link or processor, a wrong clock or a full disk refused blocks or sent them slowly.

The allowances of the scenarios with over 150 nodes come from their faults, and not from runs. Scenarios that stay within the bounds have none.

## Left

- The random search allows any number of refused, slow and unjudged blocks, as it did before, since its faults are random. A refusal within the bounds still fails it. A block that is slow to leave within the bounds does not.
- Followers and slowed nodes may still always be late.
