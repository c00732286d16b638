# Three times the load on uneven machines

## The questions

1. **What does a node send on real machines, by kind and size, and why does the first wave fall short there?** One machine has no tunnel whose cost is per datagram, and its first waves do not fall short.
   125 machines with four validators each are the fewest that have both that limit and relays.
2. **What do the changes gain on the same kind of machines?** That takes 125 again.
3. **What is the largest block that 2,000 validators then carry, against `c58a1831`?** That takes 500, once.
