# Bug 1501: a maintenance page emptied a listing

- **Found by:** an independent test of the fix of [bug 1320](1320-a-maintenance-page-gives-data-loss.md).
- **How it showed:** S3's endpoint answered one listing with a web page and the status 200. `kestrel recover` then succeeded, and took every archived segment for lost.
- **Cause:** The page parses as an empty listing, and the archive was back by the time of the check that follows.
- **Fix:** A recovery lists twice, checks the archive after each, and takes the objects of both. Only a page for the same directory both times, with sound checks, still misleads it.
- **Test:** `one_empty_listing_costs_a_recovery_no_segment`, and `clients/maintenance_page_empties_a_listing.py`.
- **Cost:** A recovery makes twice as many calls to list.
