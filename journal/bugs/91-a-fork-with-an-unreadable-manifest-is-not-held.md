# 91. A fork with an unreadable manifest is not held

## How it showed

A store opened while the last page of a fork's file could not be read. The fork had been acknowledged, and was neither listed nor reported as damaged.

## Cause

Above the root, a slot's manifest is the only record of its blocks, and it has one copy.

## Fix

Open. The bytes are kept until the root passes the slot, and the first start that can read the page has the fork again ([bug 89](89-a-new-version-hid-a-block-for-good.md)).

Left to try: finish the attempt below. Opening must then step back over both copies of a torn block's manifest, whatever their length, and over the one copy of an older folder.

## Tests

`a_fork_whose_manifest_cannot_be_read_at_a_start_is_still_held`, in the store's `failed_reads.rs`, is expected to fail.

## Cost

None.

## Failed tries

Each manifest was written twice. That made the test pass, at 4 kB more for a small block and 25 kB for one of 8 MB. But nine other tests of the store then failed, which expect the
sizes of files, or that one damaged manifest damages its block. There was no time to replace them with tests as strict, and to have those checked, so it was taken out again.
