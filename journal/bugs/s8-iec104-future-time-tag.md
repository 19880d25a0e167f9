# S8: one future time tag locked an IEC 104 master out

- **Found by** a model tester of the clients.
- **Symptom:** after one command while both clocks were 1 h ahead, every later command was refused as older.
- **Cause:** the guard kept the highest tag without a bound.
- **Fix:** a stored tag is ignored while it is over 10 s ahead of the host clock, because no acceptable tag could follow it. A smaller step refuses commands for at most 20 s.
- **Tests:** `TestTimeTagFromBeforeABackwardClockStepIsIgnored`; repro/interfaces/iec104_future_time_tag_locks_out.py.

An expiry on the monotonic clock alone would refuse commands for 20 s after every backward step.

**Cost,** derived from the fix and not measured: while the stored tag is ignored, it does not protect against a delayed command.
