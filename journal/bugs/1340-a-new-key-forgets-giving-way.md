# Bug 1340: a new transport key undoes a forced takeover (open)

- **Found by:** an independent test of the operator's tools.
- **How it showed:** A first host came back after `take-over --force`, heard its successor and stood by, also after a restart. With a new transport key beside the old one, and no path between the hosts, it signed again. The peer got a proof, and the successor stopped signing.
- **Cause:** A first host that gives way records only doubt, and no term. The data folder, `DATA_DIR.terms` and the search of former directories all go by a term.
- **Fix:** None yet.
- **Test:** `keys/new_key_forgets_giving_way.py` is expected to fail.
