# Recovering a folder

## The problem

`kestrel recover` chose one source and discarded the rest: the checkpoint only if its index was whole, the archive only for segments before the first local one, and one copy's
history. Tests with no peer in reach showed final blocks lost that were sound in the archive (760 to 762, 706 and 952). With peers up, 276 random trials had shown nothing.

## The design

A recovery takes stock of every source before it changes anything, and records only add to what is known. The former checkpoint and index stay until the log says all that they did.
No option below was timed.

| question | chosen | not chosen |
| --- | --- | --- |
| A file and an object have one number. | If their frames agree, the file is completed from the object. | Either alone may lack what the other has. |
| The folder has parted from the archive's line. | Its blocks and roots are written anew, through the store's own writer. | Changing to that line costs no copying, but loses the folder's own blocks, so it would need the same import. |
| A rooted block is in no source. | The root goes back, and later blocks stay as forks. | Keeping the root would leave the blocks before the gap outside the chain, where a node prunes them. |
| An object before a sound checkpoint may be damaged. | Only `archive adopt` and `inspect --verify` read it, unless the index says that it has a later copy of a block. | Reading all in each recovery would make correcting a validator file take as long as downloading the history. |
| The index is ahead of the log. | Its later blocks are left to catching up. | Rooting them was tried. Their bytes were never in the copy. |

## The search

`a_backup_gives_back_all_that_was_confirmed_and_more_input_never_recovers_less` draws copies of running and stopped nodes, adoptions, lost files and objects, and interruptions.
CI runs 24 seeds. Two of its checks had been narrowed when they failed, and both excused too much:

- With any damaged object, it did not check that the log alone gives everything back. It now has the archive adopted first, and checks that always.
- For a live copy whose archive was lost, it checked only blocks. It now checks everything, and leaves out the chain and the proofs only if the copier has missed a file of the index.

Its disks also drew the names of files without the seed, so a seed could pass or fail. They now use it.

## What failed

- The first fixes brought three new bugs (956 to 958), and missed three ways to the old ones (950, 952 and 955). The search has no files that come back, and does not compare notes.
- The seeds 0 to 2,000 found bugs 1130 to 1132, 1135 and 1136, and CI now runs seeds for each. Three more were bugs 1137, 1390 and 1391. Two of those had been explained away unread, and wrongly.
- Seed 1261 still fails, and the check does not excuse it. Block 2 is in no source. The archive alone gives the chain of block 1, and with the folder it is that from 3 to 82, with 1 held beside it.
  The check wants both rooted, and a chain has no gaps. Meeting it would mean giving up the later root.
- Of the seeds up to 2,600, two more fail. 2192 is bug 1500. In 2333 the parent of a chain's first block is held but not yet rooted, and a recovery roots it only if some segment is lost. No block is lost there.

## Details at `72adb8e6`

The manual leaves these out, since only a maintainer needs them.

It names each segment that has lost records, and looks for it again at the next run. It needs room for a new index and for one segment, and can be interrupted and run again.

- If a segment is lost and the checkpoint and the index survive, only the bytes of its blocks are gone. They are fetched again. What else it said is written to the log anew.
- If both the index and a rooted block's record are lost, that lane's root goes back to the block before. Later blocks stay held, and are rooted again once the client has named the root and the gap has been fetched.
- What only a lost segment recorded is gone. That may include signed slots, so the floor that the node is given next must be true.
- Of two copies of a block, the later is kept, unless only the earlier is sound. That may be one which was pruned after it had moved to the archive. To find such damage, a recovery reads every object and every block. `--quick` leaves that out for the segments that a sound checkpoint covers.
- If the record of a prune is lost, a fork whose pages were freed is forgotten, provided that the root rules it out or its object's tables leave it out. If the folder still has those pages, the fork stays, and their segment moves anew.
- An `identity` that opens no other file of the folder is refused.

A restored backup parts from the original with its first write, so the archive can have several objects with one number. A recovery follows the *line* of objects that the folder's own files
lead to, or else the one with the latest root. After an object that contradicts the folder, or beyond its files if an earlier segment has objects of two lines, its line goes on only where a tag or a record proves it.
From the other lines it takes the signed slots, floors, epochs, witnesses, notes of leaders and proofs, of which a weak one gives way to any other. It then copies in their blocks and roots, as far as those
fit the chain or are final and before its start, which writes them to the archive again. A final block of which only a record is left is rooted as damaged, and fetched again. A node can start once that copying has begun, but not before.

## Limits

- If `kestrel recover` finds a pruned fork but the record of its prune is lost, the fork reads as damaged until the root is named again. It looks just like a fork with zeroed sectors.
- If a block of the chain is in neither the backup nor the archive, `kestrel recover` keeps the later root. The final blocks before the gap can be read, and are rooted again once filling in has fetched the missing one.
- `kestrel recover` of 0.2.0 refuses a folder that books or has forgotten, but may change its `head` first. The present `recover` mends that.
