# 1491. A range raced with a start

**Seen** by an independent test of the core, in the code only. `GetBlocks` could begin at a late joiner's start, with no error for the blocks that it left out.

**Cause.** It looked at the start and then read the chain. A start could become durable between the two.

**Fix.** It looks at the parent of the first block that it has read. That costs nothing.

**Test.** The older tests of ranges before a start. None shows the race, whose window is two locks in a row.
