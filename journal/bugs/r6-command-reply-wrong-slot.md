# R6: a command's reply named the wrong slot

- **Found by:** a model tester of histories.
- **Symptom:** with the origin's inbound link down for 2 s, the reply and the audit log named a slot 8 after the one that applied the release.
- **Cause:** the origin reported the first slot in which it saw the receipt.
- **Fix:** the state keeps the slot that applied the last command, for as long as its receipt.
- **Tests:** `TestResultNamesTheSlotThatAppliedTheCommand`; `commands/command_reply_wrong_slot` in repro/.
- **Cost:** up to 3 bytes of state for 6 s, and none if the slot after the command's own applies it.
