# Bug 1642: the doctor passes an open spare key

- **Found by** an independent test of the operator's tools, on real processes.
- **Seen:** With a `spare_key_file` of mode 644, `kestrel doctor` said that no key is open to other users. It then ended with an error that names the file, and with 2 in place of 1.
- **Cause:** Its check of the secrets leaves that file out.
- **Fix:** The doctor checks `spare_key_file` with the other keys.
- **Cost:** None.
- **Test:** `tools/doctor_passes_an_open_spare_key.py`.
