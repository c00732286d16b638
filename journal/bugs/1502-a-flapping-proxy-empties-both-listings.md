# Bug 1502: a flapping proxy empties both listings (open)

- **Found by:** an independent test of the fix of [bug 1501](1501-a-maintenance-page-empties-a-listing.md).
- **How it showed:** S3's endpoint answered 15% of the calls with a web page and the status 200. In 6 runs of 45, `kestrel recover` succeeded and called every archived segment of a sound folder lost.
- **Cause:** The page still parses as an empty listing. A listing takes several calls, and a page for any of them empties it, so the two need not be for the same directory.
  Nothing asks for an object that the index names and the listings lack.
- **Test:** `clients/flapping_proxy_empties_both_listings.py`, which is expected to fail.
