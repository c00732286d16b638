# Bug 1321: a sound block stayed unserved

- **Found by:** an independent test of the clients.
- **How it showed:** An archive's objects were lost, read and put back. Their blocks could be read again, but the status still said that no peer sends them.
- **Cause:** Only a peer's copy ended the want of a damaged block.
- **Fix:** The scrub and the idle archiver read the reported blocks again, in turn. One that is sound is no longer wanted.
- **Test:** `a_block_whose_object_is_put_back_is_no_longer_sought_from_peers`, `a_lost_block_is_read_again_seldom_and_quietly_until_its_object_is_back`, and `clients/sound_block_stays_unserved.py`.
- **Cost:** While a block stays damaged, each of the two threads reads one block every 5 s. So among many that stay lost, one that is back is found late.
