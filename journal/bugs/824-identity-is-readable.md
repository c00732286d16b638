# Bug 824: `identity` was readable by all

- **Found by:** an independent test of keys.
- **How it showed:** It had mode 644, and `doctor` approved.
- **Cause:** Files took their mode from the umask alone.
- **Fix:** The store makes files with mode 600, and `doctor` checks `identity`.
- **Test:** `only_its_owner_can_read_the_secret_of_a_new_folder`
- **Cost:** A backup must run as the node's user or root. An existing folder needs one `chmod`.
