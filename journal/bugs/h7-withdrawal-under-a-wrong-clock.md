# H7: a withdrawal under a wrong clock erased later holds

- **Found by:** model testers of requests and of the clients.
- **Symptom:** after one withdrawal with a boot clock that was an hour ahead, the source's later holds vanished at a crash.
- **Cause:** its tombstone had a first slot in the future, which won every merge. A record's version could be taken from such a clock too.
- **Fix:** neither a withdrawal nor a publication happens without a frame. A new version also exceeds every first slot on record, which removes a tombstone that an earlier release has stored. Retries count slot boundaries instead of slot numbers.
- **Tests:** `TestCutOffUnderAClockThatIsAheadEndsNoHold`, `TestTombstoneFromAClockThatWasAheadEndsNoLaterHold`; `clocks/withdrawal_with_clock_ahead` in repro/.
- **Cost:** no withdrawal before the clock is checked.
