# What 2,000 real validators carry

## The questions

[Every load collapsed](where-the-time-goes.md) on 500 machines, and the records did not show why datagrams stayed small or why zones fell apart.

1. **Why did they?** One machine has no tunnel whose packets are the limit. 125 machines with four validators each are the fewest that have both that limit and relays.
2. **What is the highest load that 2,000 validators carry, with a tenth of the machines losing power? What happens at twice that, and under `cc66ecaa`?** That takes 500 machines.
