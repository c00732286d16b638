# Bug 1497: early evidence is dropped beyond its bounds (a limit)

- **Found by** a reading of the documented limits against promise 2 ([bug 847](847-the-documents-contradicted-each-other.md)). It was reproduced only in virtual time.
- **Seen:** Sets that come long before their slot's epoch or opening are kept only [within bounds](../../docs/threat-model.md#evidence). Beyond those, an equivocation can go unreported.
- **Cause:** The node cannot yet tell whether their signer leads the slot, and rations them so that no key can fill its disk or memory.
- **Why no fix is possible:** A key signs one set for each of any number of slots whose leaders are not known yet, and sends them to one node. Each has a signature that the node cannot make again, so a node with bounded
  memory and disk, or any number of them, must forget some. Which slots the key leads is decided afterwards, so it may be given a forgotten one, and then sends a second version of it. No node has two headers.
  A larger ration, or one on disk, only raises the number that it takes. A forgotten set was never used or passed on, so its signer gains no more than by not sending it.
- **Test:** `a_lone_version_beyond_the_ration_waits_for_its_epoch_until_8192_more_sets_have_come` has the bound. Two versions that both wait [are now kept](../limits-of-evidence.md). No such version was completed, so [the rule for evidence](../the-last-witness.md) holds.
