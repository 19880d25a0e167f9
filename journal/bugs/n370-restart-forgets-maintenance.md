# N370: a restart of all other sites forgot that a stopped site is in maintenance

- **Found by** a model tester of the clients, on real processes. It was what is left of R12.
- **Symptom:** a site enters maintenance and is switched off, and all others restart together. `status` then called the site down or cut off.
- **Cause:** only the roster records maintenance, and a restart of the cluster replaces it with an initial one.
- **Fix:** the sites in maintenance join the roster's stored transitions, whose hash is in its ID. An initial roster keeps both lists.
- **Tests:** `maintenance_restart_test.go`; `maintenance_owner_called_down` in repro/maintenance.
- **Cost:** while a site is in maintenance, roster IDs take their long form on the wire. Each start and end of maintenance writes one small file and the checkpoint at every site.

A list that each controller stores for its own status would need no change of the roster. But a controller that has missed the end of the maintenance would then hide a later crash of that site.
The hash shows whether a stored list is current.
