# Migrating to the log

## The problem

The log shares nothing with disk formats 4 to 6, and stored data must open whole in every later release. The old store took over
earlier formats as it started, which spread their cases through the running node.

## The options

None was timed. They were weighed by what a crash or a mistake can cost.

| option | for | against |
| --- | --- | --- |
| Keep the old store as a crate, and copy through its reader | no new parser | 8,600 lines stay, and its `open` writes and heals |
| Read old archived objects in the running node | no second upload | the node knows two formats for ever |
| Delete each old file once it is copied | needs no spare room | for hours neither release opens the folder |
| **A small read-only parser, a copy, and one rename** | the old folder is untouched until the last step | needs room for a second copy, and uploads the archive again |

The parser is about 600 lines. It heals nothing: if a rooted block, a proof, an epoch, a state file or a page of the chain is lost, it refuses, and
the old release mends the folder first. One damaged copy of something that was written twice does no harm.

The folder may be a mount point, so it cannot be renamed. The new files move into it, and `identity` moves last. The directory of the copy is
named after the count of the old state's saves, so a copy is thrown away if the old release has run since.

## What it leaves out

- Forks that were torn or damaged, which it names, and blocks that an epoch had set aside.
- Notes of leaders that rested on a guess, and the marks on proofs. Every proof comes over.
- The root at which each block was dropped. All count as dropped at the last root, so a replay may repeat them.
- The digests of epochs whose files were lost. Such an epoch is now a gap, in which the node takes nothing.
- Signers' records, whose format has not changed. For a signer of `cfd07c8`, `kestrel migrate --signer` must be told what the key has signed elsewhere, since
  nodes of that release left no note of it.

## Checks

The tests use folders that `cfd07c8`, `d1fd3b9` and `8f3efd57` wrote as real processes: a leader with an archive, a node that keeps everything, and a late joiner.
One of them is killed, and loses power in two ways, before every step of a migration.

A wrong guess: the first test expected a witness of every pruned block. Format 4 kept none.

The count of saves, and leaving out set-aside blocks, lost epochs and the marks on proofs, were mistakes: see bugs 707, 763, 764, 785 and 838.

## What it keeps and refuses

It builds the copy in `migrating`, beside a note with a hash of each file that it has read or made, and elsewhere removes only files that match that note. If the folder has changed since an interruption, the copy begins anew.
It refuses a folder that is damaged, has lost an epoch, has a block that an epoch has set aside, or has an old `identity` beside a new log.
An epoch that was stored without an end governs only its first slot, until it is given again with one.
