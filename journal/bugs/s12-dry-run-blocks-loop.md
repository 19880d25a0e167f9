# S12: a large dry run blocked the event loop

- **Found by** a model tester of the changes, on real processes (`configuration/large_dry_run_stops_controller`).
- **How it showed:** a dry run that added 6,000 sites got its controller counted out for 10 to 12 slots.
- **Cause:** the next configuration, with its replica groups and its capacity check, was built under the engine's mutex. A real change did the same.
- **Fix:** the request's goroutine builds it from the immutable configuration and roster. The engine then checks the epoch and the roster again.
- **Test:** the script shows the block. `TestChangeThatIsBuiltDuringAnotherOneIsRefused` covers the second check, and the concurrency under the race detector.
- **Cost:** the build is as slow as before, and quadratic in the number of sites.
