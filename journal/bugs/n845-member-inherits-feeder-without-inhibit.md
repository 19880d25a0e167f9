# N845: an inhibited feeder opened after it had moved from a removed site to a member without feeders

- **Found by** a model tester of the fix for N734, on real processes.
- **Cause:** the member inhibited itself only if it saw a table with the rows of an already removed site, and only if it had started without a first-start token.
  One change that did both, a member that was down, and an acceptor each missed that.
- **Fix:** a site without feeders compares each configuration with the previous one that it has seen. If a site with rows there is now removed, its inhibits become unknown.
  A crash can precede the write of that mark, so a site that starts without its own stamp repeats the comparison for its stored epochs.
- **Option:** inhibiting every site that gets its first feeders after any removal would also inhibit a whole cluster that gets its first table.
- **Cost:** such a member needs `gridpact inhibit off --confirm-lost`, as docs/feeders.md says.
- **Test:** repro/feeders/moved_feeder_loses_inhibit.py, whose options have the other two cases, and crash_after_move_loses_inhibit.py.
