# Bug 714: the explorer missed a move to the archive

- **Found by:** the explorer, on seed 9104329 at `3eb423ad`.
- **How it showed:** A read answered that the archive was down, for a block that the model took to be local.
- **Cause:** The answer was true. The explorer looked for moves only if the folder's size had changed, and it was 192,512 bytes before and after that one.
- **Fix:** It looks whenever a file has gone, and so checks such moves too.
- **Test:** None here, since a seed's story changes with the code. With only this change, that seed passes at `3eb423ad`.
