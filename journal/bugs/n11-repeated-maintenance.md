# N11: a repeated `maintenance on` ignored the quorum

- **Found by** a model tester of the operator's tools, on real processes (`maintenance/maintenance_repeat_ignores_quorum`).
- **How it showed:** of three acceptors, one was in maintenance and one had crashed. A second `on` said that the first could be switched off, which stopped all decisions.
- **Cause:** `CheckAbsence` accepted every unlisted controller, although one that runs still votes.
- **Fix:** the limits of the committee apply to unlisted acceptors too. The refusal does not end the maintenance.
- **Test:** `TestRepeatedMaintenanceIsRefusedWhileTheQuorumNeedsTheVote`.
- **Cost:** none.
