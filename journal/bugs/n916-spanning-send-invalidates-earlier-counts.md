# N916: a send at a slot boundary invalidated earlier counts

- **Found by** the audit's `stride-counts`, on 100 real processes.
- **Symptom:** under a stride of 4 with decisions after 2 s, five sites were `uncounted` for up to three instances in a row, although every mark included them.
- **Cause,** by reading: a send that spans a boundary was handled like a jump of the clock, which invalidates all earlier slots. Acknowledgements that are 8 slots late had yet to report those.
- **Fix:** only the spanned slots are inexact. An acknowledgement that covers one of them still names its site for the whole instance.
- **Cost:** none.
- **Test:** `TestSendThatSpansABoundaryKeepsTheCountsOfEarlierSlots`.
