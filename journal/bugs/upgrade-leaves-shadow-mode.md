# An upgrade that also left shadow mode shed the test load

- **Found by:** a model tester, as a lead.
- **Symptom:** a cluster of b1f4541 ran in shadow mode with a test hold. Its file was edited to `shadow: false` during the stop, and the new release shed that load.
- **Cause:** an output state of data format 2 does not say that it was decided in shadow mode.
- **Fix:** an acceptor whose output journal shows a test load refuses that file, and names the steps: start in shadow mode, then `config apply`. Marking the stored votes instead was rejected, because acceptors with different journals would then hold different values for one ballot.
- **Tests:** `TestUpgradeCannotTurnATestLoadIntoARealOne`; `upgrade/upgrade_leaves_shadow_mode` in repro/.
- **Cost:** such an upgrade needs a second step.
