# D12: the documented way back restored load

- **Found by** a model tester who followed the other testers' leads.
- **Symptom:** the changelog said to copy the data directories before an upgrade. With the copies put back, a hold of 90,000 kW became a valid 0 kW, ended holds returned, and decided slots read `refused`.
- **Cause:** the copies are old disks on every controller. No rule can tell that from an outage, and the earlier binary cannot change.
- **Fix:** the changelog's steps start a new cluster with the earlier binary, and give it the output and the blocks before equipment can read it. It decides no earlier slot, and the kept directories still export them.
- **Test:** repro/upgrade/rollback_restores_load.py follows the steps to both releases, and fails with `--restore-copies`.
- **Cost:** going back takes one more rolling restart, and each source must write its proposal again. The API of the new cluster lacks the earlier history.

| Option | Assessment |
|---|---|
| Put the copies back only at 0 kW | Still revives ended holds, and refuses decided slots |
| A command that converts a directory to an earlier format | Keeps the most, but is a new feature with a writer for every released format |
| **A new cluster with an order** | Needs no code, and works for every release |
