# Bug 1340: a new transport key undid a forced takeover

- **Found by** an independent test of the operator's tools, on real processes.
- **Seen:** A first host had heard its forced successor, and stood by. With a new transport key, and no path between the hosts, it signed again.
- **Cause:** It had recorded only doubt, since an answer does not name a term's holder. The data folder, `DATA_DIR.terms` and the search of former directories all went by a term.
- **Fix:** All three keep any trace of a takeover, which is a term or doubt. Recording a made-up term was rejected: a signer would adopt it, and then fence the true holder.
- **Test:** `a_first_host_that_has_heard_its_successor_stands_by_while_any_of_its_three_folders_is_left`, and `just bugs -k 1340`.
- **Cost:** A first host that has given way to a thief of its transport key (735) is no longer freed by a new key. It needs a `spare_key_file` and `take-over --force`, as its warning says.
