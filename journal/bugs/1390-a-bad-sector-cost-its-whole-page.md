# Bug 1390: a bad sector in an object cost its whole page

- **Found by:** the search through restored backups, at seed 1862. It had been put down to bug 1137.
- **How it showed:** A small block was readable after a recovery from the archive alone, and damaged if the folder also had the beginning of its segment.
- **Cause:** The file was completed with zeros for the whole page that had the bad sector. A node reads only the sectors that it needs.
- **Fix:** A recovery gives up only the sectors that cannot be read.
- **Test:** `a_bad_sector_in_an_object_costs_no_block_in_the_rest_of_its_page`, whose seed failed without the fix.
- **Cost:** Up to 28 more reads for each bad page.
