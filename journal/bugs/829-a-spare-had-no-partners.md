# A spare had no partners

An independent test of keys found this. After a takeover, loss made up to a third of the blocks late at the new host.

**Cause.** The circle was drawn once for each epoch, while the node stood by.

**Fix.** It is also drawn when the node's identity changes.

**Test.** `a_spare_that_has_taken_over_has_partners`.

**Cost.** None.
