# Bug 2840: the index fills a small disk after a long outage (open)

- **Found** once [bug 2640](2640-last-witnesses-crowd-a-tiny-disk.md) was fixed. The node of 5 MB catches up with its 4,500 blocks, but mostly ends with a disk fault that stays. Nothing is lost.
- **Seen:** Its index has 4.2 to 4.4 MB, against 1.4 without the outage. Two nodes of `cc66ecaa` ended with 2.9 and 3.4 MB, and with no fault.
- **Cause:** Not traced. The index had only 11 to 24 runs, so half-empty pages do not explain it. A root removes its block's witnesses only if no run spans their slot, so the guess is that some 2,000 witnesses have stayed for good.
- **Test:** `just bugs -k 2840`. It has no Rust test.
