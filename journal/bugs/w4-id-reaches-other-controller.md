# W4: `--id` acted on the local controller

- **Found by** a model tester of the operator's tools.
- **Symptom:** with one port for all sites and the API on loopback, `propose --withdraw --config FILE --id 2` ended the hold of controller 0, and exited with 0.
- **Cause:** every ID maps to the same loopback address, and nothing compared the controller that answered.
- **Fix:** with `--config`, each request names the cluster ID and the controller ID in a header. Any other controller replies 421. That covers `record --ids` too.
- **Tests:** `TestCommandForAConfiguredControllerIsRefusedByAnother`; repro/interfaces/cli_id_reaches_other_controller.py.

Reading the status first would cost a round trip, and the next connection could still reach another process.
