# Keeping sets and records apart

Bugs 765 and 704 came from reading a segment in which sets and records could not be told apart, in place or in time. No option was timed.

## A block that passes for a record (765)

| option | verdict |
| --- | --- |
| A random key for each segment | Needs a new format, and a restored copy goes on in its last segment with the same key. |
| Bind a page to its offset, and no more | A leader repeats the page until one lands there. |
| Move a set if a page of it has a good MAC | Archived labels show keys, with which a set can have a good MAC at many shifts. |
| **Bind a page to its offset, and move a set that names its own** | Needs no secret and no new format, and holds if a sector is torn. |

## Damage that passes for a torn write (704)

| option | verdict |
| --- | --- |
| One sync, and hold every torn block as damaged | After a plain power cut the node would claim, and could root, a block that was never durable. |
| Sync `head` soon after confirming | Only narrows the window. |
| **Sync the sets, and then write the record** | Exact, in the same bytes. It costs a second sync, which all the blocks of a commit share. |
