# 1014. A returned mover is never found (open)

**Seen** on real processes, by an independent test of the fixes of moves. Peers lose a validator that moves back, if its own name is a loopback address and its listed IP is not the one it sends from.

**Cause.** By reading, the node drops its peers' challenges, and their record of moves keeps the dead address. At `f09f8360`, restarting the peers cured it. A fix would have to loosen the check of a challenge's address.

**Fix.** None has been tried.

**Test.** `just bugs -k 1014` is expected to fail.
