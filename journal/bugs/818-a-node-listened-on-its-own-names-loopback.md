# 818. A node listened on its own name's loopback address

## How it showed

The tester of keys and moves gave a machine's name as 127.0.1.1 in its own hosts file, as Debian does. Its validator heard nobody, and gave no warning.

## Cause

The node took its own lookup for the address at which its peers reach it.

## Fix

Unless the whole cluster is on loopback, such a name stands for the address from which the machine reaches its peers. Only binding every interface would have left the node asking for answers to its challenges at 127.0.1.1.

## Tests

`the_machines_own_name_stands_for_loopback_only_in_a_local_cluster` fails without the fix. The script is `keys/own_name_is_loopback.py`.

## Cost

Behind NAT that address is a private one. Such a node gets its blocks, but needs `public_address` to find peers that have moved.
