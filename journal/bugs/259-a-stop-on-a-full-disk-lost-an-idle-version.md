# 259. A stop on a full disk lost an idle version

## How it showed

In a halted chain a node got two sets, and its disk filled. It was stopped cleanly 3 s later, and started with room. A second version then completed with no proof, three times of three.
A stop after 0.3 s kept the witness. Found by an independent tester, on real processes at `80af9fd9`. It was a hole in the fix of [bug 189](189-a-restart-forgot-an-unfinished-version.md).

## Cause

After an idle second the protocol had given the store a lower witness, and so left that set out of its last write. A lower witness took no spare page, so it waited in memory, and the stop's last try met the full disk again.

## Fix

`Store::close` gives the free pages of `witnesses` to the lower witnesses that still wait, the latest slot's first. One gets none if a higher set of its signer has a page and does not conflict with it.
Only free pages are written, so no witness that was confirmed is at risk. No format changes.

## What is left

The spare pages can run out, and at most 1,024 lower witnesses wait. Both are [bug 86](86-a-witness-gives-way-to-later-ones.md).

## Tests

In the store's `witnesses.rs`: `a_stop_on_a_full_disk_gives_a_spare_page_to_the_highest_witness_of_each_idle_version`, which fails without the fix.
On real processes the first case now ends in a proof, three times of three, and each stop took at most 0.03 s.

## Cost

Such a stop takes a sync more. It uses a spare page for each idle version, as giving its slot up would have.

## Failed tries

Having the protocol's last write repeat every idle witness was weighed, and not built. Those that are on disk already would have competed for the spare pages.

## Review

An independent tester attacked the fixes of bugs 255 to 259 on real processes at `2a76513`, and found the changed tests as strict as before. It found bugs 268 and 269.
