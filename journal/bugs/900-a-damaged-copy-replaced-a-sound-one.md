# Bug 900: a damaged copy of a block replaced a sound one

- **Found by:** the search through backups, on seeds 44, 112 and 270.
- **How it showed:** More input recovered one block fewer.
- **Cause:** A later copy was checked only if its segment had lost records, and then only its sets.
- **Fix:** A second copy of a held block is read as a node would read it, and is left out if only the first is sound.
- **Test:** `a_later_copy_of_a_block_that_is_damaged_does_not_replace_a_sound_one`
- **Cost:** A recovery reads both copies of each mended block.
