# 1003. An import stops rooting (open)

**Seen** on real processes, by an independent test of the fixes of recovery. When `recover` takes later blocks from the archive, it takes no root after one whose record is lost.

**Cause.** The import in `store/src/recovery` takes a root only if it extends the one before.

**Fix.** None has been tried.

**Test.** `just bugs -k 1003` is expected to fail.
