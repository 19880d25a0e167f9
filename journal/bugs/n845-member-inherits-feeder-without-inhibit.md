# N845: an inhibited feeder opened after it had moved from a removed site to a member without feeders

- **Found by** a model tester of the fix for N734, on real processes.
- **Cause:** the member inhibited itself only if it saw a table with the rows of an already removed site, and only if it had started without a first-start token.
  One change that did both, a member that was down, and an acceptor each missed that.
- **Fix:** a site without feeders compares each configuration with the previous one that it has seen. If a site with rows there is now removed, its inhibits become unknown.
- **Option:** inhibiting every site that gets its first feeders after any removal would also inhibit a whole cluster that gets its first table.
- **Cost:** such a member needs `gridpact inhibit off --confirm-lost`, as docs/feeders.md says. A crash between the writes of the configuration and of the inhibits loses the mark.
- **Test:** repro/feeders/moved_feeder_loses_inhibit.py, whose options have the other two cases.
