# Bug 1497: early evidence is dropped beyond its bounds (open)

- **Found by** a reading of the documented limits against promise 2 ([bug 847](847-the-documents-contradicted-each-other.md)). It was not reproduced.
- **Seen:** Sets that come long before their slot's epoch or opening are kept only [within bounds](../../docs/threat-model.md#evidence). Beyond those, an equivocation can go unreported.
- **Cause:** The node cannot yet tell whether their signer leads the slot, and rations them so that no key can fill its disk or memory.
- **Fix:** None was tried.
- **Test:** None yet.
