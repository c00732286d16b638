# Bug 1078: a new transport key forgot a handover

- **Found by** an independent test of the operator's tools.
- **Seen:** A first host handed over, got a new data folder and a new `key_file`, and signed beside its successor.
- **Cause:** Its directory of terms was named for the old key file.
- **Fix:** A first host reads every directory of terms that lies beside its files. See also bugs 1207 and 1208.
- **Test:** `a_host_that_has_handed_over_stands_by_also_with_another_key_file`, and `just bugs -k 1078`, which was seen to fail without the fix.
- **Cost:** None.
