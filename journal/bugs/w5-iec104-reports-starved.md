# W5: a backlog of setpoints stopped IEC 104 reports

- **Found by** a model tester of the clients.
- **Symptom:** object 1000 kept an old value with good quality for 30 s, while 1,800 setpoints were confirmed.
- **Cause:** changes were read only while the session was idle. If the window always filled between a confirmation and its termination, it never was.
- **Fix:** the loop polls for changes before each request and each reply to a command. The script now sees the new value after 0.1 s.
- **Tests:** `TestReportPrecedesABacklogOfCommands`; repro/interfaces/iec104_reports_starved_by_commands.py.

**Cost,** derived from the fix and not measured: one check for changes before each request and each reply. A report can delay a confirmation.
