# FI4: the audit log had a failed `release --absent` as decided, and dated requests by a wrong clock

- **Found by** model testers of the history and of the documented limits.

| Symptom | Cause | Fix |
|---|---|---|
| A site that was cut off logged the failed command as decided, in the slot of a later release | Any later release counted as the completion of a pending one | The state must name the pending slot that it has completed, or the release must directly follow a slot in which the command was pending |
| A site whose clock was 20 s ahead dated a request 20 s after its effect | Entries had the wall clock | All entries have the time that determines the slot, which is the committee's if that refutes the wall clock |

**Cost:** a site that misses the slot before a full release omits its copy of a partial one that was pending then. The receiving site still logs it.

**Tests:** `TestObserverReportsOnlyAProvenCompletionOfAPartialRelease`; repro/reports/failed_release_absent_logged_as_decided.py and record_dates_request_by_wrong_clock.py.

## Requests from before a rewind

- **Symptom:** a request that had arrived while all clocks were ahead kept that time, unmarked. Once the time had come, the event report listed it as a request of that time.
- **No true time exists:** nothing on the disk states the offset of the wrong clocks.
- **Fix:** `rewind apply` stores the log's last sequence number and the rewind's slot as the name of an empty file. Reads mark earlier entries from that slot on as `rewound`,
  and the report omits their requests. The segments are not rewritten.
- **A crash,** by reading: the file was first written after the rewind was complete, so a repeated `rewind apply` did nothing. It is now the rewind's last step, before which no controller starts.
- **Limit:** a rewind by an earlier release leaves the entries unmarked.
- **Tests:** `TestRewindIsIncompleteUntilItsExtraStepHasSucceeded`; repro/reports/audit_marks_rewound_request.py.
