# Bug 790: a failover raised a false alarm

- **Found by** an independent test of keys and spares.
- **Seen:** A fenced host that saw its successor's block said to stop the other node.
- **Cause:** A signature does not name its term.
- **Fix:** A host that a signer can fence still stops signing, but says that another may have taken over. A proof, or a twin in its own term, raises the alarm as before.
- **Test:** `a_fenced_host_that_sees_its_successors_block_does_not_call_the_key_used_twice`
