# N92: an alert said that sites in maintenance shed no load

- **Found by** a model tester, whose site in maintenance followed a release.
- **Cause:** the text was wrong. Such a controller still learns decisions, and equipment follows its invalid output, as the [wiring rules](../../docs/wiring.md#what-to-do-in-each-state) say. A stopped one leaves the load as it is.
- **Fix:** `GridpactMaintenanceLeftOn` says that the outputs are invalid.
- **Test:** deploy/alerts_test.yaml.
- **Cost:** none.
