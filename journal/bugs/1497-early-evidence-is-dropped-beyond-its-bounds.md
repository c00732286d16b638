# Bug 1497: early evidence is dropped beyond its bounds (open)

- **Found by** a reading of the documented limits against promise 2 ([bug 847](847-the-documents-contradicted-each-other.md)). It was reproduced only in virtual time.
- **Seen:** Sets that come long before their slot's epoch or opening are kept only [within bounds](../../docs/threat-model.md#evidence). Beyond those, an equivocation can go unreported.
- **Cause:** The node cannot yet tell whether their signer leads the slot, and rations them so that no key can fill its disk or memory.
- **Why no fix is possible:** A key signs one set for each of any number of slots whose leaders are not known yet, and sends them to one node. Each has a signature that the node cannot make again, so a node with bounded
  memory and disk, or any number of them, must forget some. Which slots the key leads is decided afterwards, so it may be given a forgotten one, and then sends a second version of it. No node has two headers.
  A larger ration, or one on disk, only raises the number that it takes. A forgotten set was never used or passed on, so its signer gains no more than by not sending it.
- **Test:** `versions_that_come_before_their_epoch_are_proved_however_many_sets_follow` is expected to fail. With the ration spent, two versions are proved after 8,000 more sets, and not after 8,200.
