# Epochs that come late

**The problem.** `AddEpoch` took any first slot after the latest epoch's, so a slip in `first_slot` changed who had led
slots that the node had completed and rooted, for ever. Yet a node that joins or was away must be given past epochs.

| rule | why not |
| --- | --- |
| Refuse a first slot that is live or past. | Nobody could join. |
| Take one only while the node is not ready. | A node that was not told goes on being ready. |
| Refuse if the node holds anything from that slot on. | Where two schedules agree, a node that was not told rightly holds blocks. |
| Refuse if a slot of which it holds anything changes leader. | A node on an empty disk believes the first validator set. Any of its members could sign one block, and keep that node out for good. |

**The choice** is the last of them, except that for an epoch which began before the process did, only the rooted chain
counts: no peer can move the root. So a restart undoes what a former leader can do. The price is that a mistake given to a
node that has just started is caught only by its root. And every slot up to the root counts, skipped ones too, since the
protocol does not keep which they were.

**Order.** Epochs once had to come in order, so one whose write failed could never be added after a later one had been.
With the rule above, order protects nothing, and an epoch now goes wherever its first slot falls.
