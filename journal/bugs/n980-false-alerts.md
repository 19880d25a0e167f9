# N980, N982, N985 and N986: alerts fired in plain use

Found by a model tester of the replies and alerts, on real processes with Prometheus.

| ID | How it showed | Cause | Fix |
|---|---|---|---|
| N980 | A healthy rotation fired `GridpactFeedersStranded` | The metric includes closing breakers | The rule subtracts the new `feeders_closing_watts` |
| N982 | The end of maintenance fired `GridpactOutputInvalid` | The average included the fenced time | The rule compares the valid time with the live time |
| N985 | `GridpactLoadShed` outlasted a release | A site in maintenance keeps its output | With a feeder table, fenced controllers count only if no live one has feeder metrics |
| N986 | A stop directly after `maintenance on` fired `GridpactControllerDown` | No scrape had seen the site's own flag | Live controllers export `controller_in_maintenance`, which the rule joins with the target's last `controller_info` |

Requiring `gridpact_live` in `GridpactLoadShed` would end the alert while all controllers are fenced and the load is still off.

**Cost:** two more series for each target, and one for each site in maintenance. In N986, the alert still fires if the cluster forgets that maintenance in a restart of all other sites.

**Tests:** the cases with these IDs in deploy/alerts_test.yaml, and `TestMetricsHaveClosingLoadAndControllersInMaintenance`.
