# N845: an inhibited feeder opened after it had moved from a removed site to a member without feeders

- **Found by** a model tester of the fix for N734, on real processes.
- **Cause:** the member inhibited itself only if it saw a table with the rows of an already removed site, and only if it had started without a first-start token.
  One change that did both, a member that was down, and an acceptor each missed that.
- **Fix:** a site without feeders compares each configuration with the previous one that it has seen. If a site with rows there is now removed, its inhibits become unknown.
  A crash can precede the write of that mark, so a site that starts without its own stamp repeats the comparison for its stored epochs.
- **Option:** inhibiting every site that gets its first feeders after any removal would also inhibit a whole cluster that gets its first table.
- **Cost:** such a member needs `gridpact inhibit off --confirm-lost`, as docs/feeders.md says.
- **Test:** repro/feeders/moved_feeder_loses_inhibit.py, whose options have the other two cases, and crash_after_move_loses_inhibit.py.

## A member that has, or has had, feeders of its own

- **Found by** a model review of the first fix. The mark only made the member require a stamp, and such a member has one, or has compared its inhibits already.
- **Fix:** the comparison no longer uses the stamps. It inhibits the member directly, and stores the epoch with that inhibit. Each start compares the later stored epochs.
  It now covers a member that keeps its own feeders and gets a new one, and `config apply` warns of it. That replaces both parts of the first fix.
- **Option:** inhibiting at any new feeder after any removal would stop a site years later, for an unrelated change.
- **Cost:** a feeder that is really new in that change needs the confirmation too. A member that replaces its disk while it can fetch both epochs needs it again.
- **Limit:** a feeder that moves in a later change, to a site with feeders, is a new feeder, like one that moves between two members.
  So is one at a member that starts with an empty disk on a later epoch, and cannot fetch the earlier one.
- **Test:** `TestMemberThatTakesOverFeedersOfARemovedSiteIsInhibited`.
