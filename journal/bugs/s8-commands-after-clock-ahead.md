# S8: every command expired after a start with the clock ahead

- **Found by:** model testers of requests and of clients.
- **Symptom:** a controller started 1 h ahead and was corrected. It was valid, but each command through it got 409 after 4 s.
- **Cause:** the queue holds back a command until it has a state from the process's first offer on, because an earlier process can have used the same receipt. It took that slot from the unverified clock. With a clock behind, the protection was off.
- **Fix:** the slot is that of the first offer after a decision. A controller takes a decision only for a slot that is active by its own time, which bounds the error in both directions.
- **Tests:** `TestCommandIsAppliedAfterAStartWithTheClockAhead`; `clocks/commands_dead_after_clock_ahead` and `clocks/commands_dead_after_start_with_clock_ahead` in repro/.
- **Cost:** a command that arrives before a process's first decision waits for one more decision.
