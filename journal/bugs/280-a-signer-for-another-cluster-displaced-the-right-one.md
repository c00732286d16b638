# 280. A signer for another cluster threw out the right one

## How it showed

An independent tester of the clients found it on real processes, at `591456a`, 3 times of 3. `kestrel sign` with a wrong `--cluster` connected, and the working signer ended. The node said ready, and every `Publish` failed and spent its slot (P103, P117).

## Cause

The signer asked for the node's status, and did not look at it. Only each request was checked.

## Fix

It compares the clusters before it offers to sign, and exits with 2. One that has been connected before waits for its node instead.

## Tests

`a_signer_for_another_cluster_is_refused_and_leaves_the_right_one_connected` fails without the fix.

## Cost

None.

## Failed tries

None.

## Review

An independent tester reran the finder's script on real processes at `cccee4d`, and attacked the fix. The wrong signer exited with 2 and `Publish` worked, 3 times of 3. Nothing else was found.
