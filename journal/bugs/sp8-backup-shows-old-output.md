# SP8: a restored backup shows its old output

- **Found by:** a model tester of the documented limits, on real processes.
- **Symptom:** during an order of 80,000 kW, a site is restored from a file backup. It shows 0 kW as its output for as long as its link is down.
- **Cause:** the node used the evidence of a copy only for its votes, and only acceptors had that evidence.
- **Fix:** the output of a copied directory is outdated, at every site. The journal keeps that until the site applies or adopts an output.
- **Tests:** `TestOutputOfARestoredDirectoryStaysOutdatedThroughARestart`, `repro/disks/restored_backup_shows_old_output.py`.
- **Cost:** a directory that was only moved shows no output until it hears the cluster, derived.
