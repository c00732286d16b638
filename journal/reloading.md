# Reloading the config, and saying what is wrong

**The problem (bug 338).** Allowing a follower took a restart of the validator, and SIGHUP killed a node without a word. Another wire format, or a feed that
was not allowed, showed only as too few peers.

## Reloading

A reload reads the files with the code that a start uses, on a thread of its own, and changes nothing until all of them have passed. To name what needs
a restart, it compares the config's keys with those at the start, apart from a list of those that it takes. So a key that is added later is named without further work.

| choice | what lost, and why |
| --- | --- |
| A new policy keeps the leases that it has room for. | Setting a policy used to drop every lease, so allowing one follower would have interrupted all the others. |
| A removed upstream keeps its number. | Paths are numbered by upstream. With numbers reused, a late answer of the old one could be taken for the new one's. |
| A new token closes the connections that have shown the old one. | Checking only new calls would leave a thief's open stream running. Two tokens at once would spare honest clients a reconnection, but need a second reload to end the old one. |
| The server does its TLS handshakes with rustls itself. | tonic fixes its certificate when it starts. Restarting the listener would end every open call at each renewal. |
| The unit has `ExecReload=`. | `Type=notify-reload` would wait for the reload, but systemd has had it only since 2023. |

Four validators and two followers carried a block of 4 MB in each slot for 25 s, while each got SIGHUP ten times a second. Each took 191 configs and refused 48 bad ones.
All six had all 66 blocks, byte for byte. The follower whose upstreams stayed took one feed, and repaired no shred, although the validators' policies kept changing.
The other was given a different single upstream every 2 s. It took 12 feeds, and repaired 11,715 shreds, which is about three blocks.

## Warnings

A refused follower could be sent a refusal. But anyone who sees its greeting could forge that, and a node that feeds nobody would have to answer strangers.
So each end says what it knows: the upstream names the key of a signed greeting that it has refused, and the follower lists what to check, with its own key.

Junk also begins with an unknown version, so the counter of such datagrams proves little. A warning needs one from a member's listed address. It therefore says nothing
of a member that has moved, or of a follower with another format.
