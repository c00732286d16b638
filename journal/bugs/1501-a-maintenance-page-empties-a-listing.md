# Bug 1501: a maintenance page passes for an empty listing (open)

- **Found by:** an independent test of the fix of bug 1320.
- **How it showed:** S3's endpoint answered one listing with a web page and the status 200. `kestrel recover` succeeded, and called every sound archived segment lost. Without an index, the root went back to genesis.
  No object was harmed, and a second recovery found the blocks.
- **Cause:** S3's client reads the page as a listing without entries. `Objects::list` checks the archive only afterwards, when it is back, and does not notice that the list lacks objects which are there.
- **Test:** `clients/maintenance_page_empties_a_listing.py`, which is expected to fail.
