# A closed data directory stayed locked

- **Found by** a model developer: `TestControllerListensOnItsPendingAddressAfterARestart` failed once under load with "locked by another process".
- **Cause:** `flock` belongs to the open file description, and `Close` only closed the descriptor. A child has a duplicate of every descriptor from fork to exec. The test locks a directory while parallel tests fork, so the lock could outlast `Close`. This follows from the code; the one failure was not traced.
- **Fix:** `Close` unlocks explicitly.
- **Test:** `TestCloseReleasesALockWhoseDescriptorWasDuplicated` gives the same error without the fix.
- **Elsewhere:** a child could likewise keep the probe sockets of the tests' `findFreePort` bound. It now holds `syscall.ForkLock`. No failure of that kind was seen.

**Cost,** derived from the fix and not measured: one more system call when a data directory is closed.
