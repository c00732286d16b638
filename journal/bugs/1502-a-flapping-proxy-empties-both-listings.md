# Bug 1502: a flapping proxy empties both listings

- **Found by:** an independent test of the fix of [bug 1501](1501-a-maintenance-page-empties-a-listing.md).
- **How it showed:** S3's endpoint answered 15% of the calls with a web page and the status 200. In 6 runs of 45, `kestrel recover` succeeded and called every archived segment of a sound folder lost.
- **Cause:** The page still parses as an empty listing. A listing takes several calls, and a page for any of them empties it, so the two need not be for the same directory.
  Nothing asks for an object that the index names and the listings lack.
- **Fix:** The HTTP client of an S3 archive refuses an answer to a request for a listing unless it has an element of one. The request is repeated twice, and then the recovery fails without changing anything.
  Fetching the objects that the index names was not chosen, since a recovery from `identity` has no names.
- **Cost:** `kestrel_archive::s3` sets the builder's HTTP connector. A program with its own uses `from_store`, and has only the two listings of bug 1501.
- **Test:** `a_web_page_does_not_pass_for_an_empty_listing`, and `clients/flapping_proxy_empties_both_listings.py`.
