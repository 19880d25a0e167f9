# N701: after a restart with a full disk, slots had the wrong epoch

- **Found by** a model tester of the core.
- **Symptom:** a site applied slots of epoch 2, but could not store that configuration. After a restart it gave those slots epoch 1, until it reached a peer.
- **Cause:** the API trusts the held epochs up to the slot of the stored output, which was newer than the newest stored configuration.
- **Fix:** that of [N740](n740-corrupt-configuration-shows-zero.md). A start discards an output whose epoch it may lack, so those slots omit the epoch.
- **Test:** repro/reports/full_disk_restart_reports_wrong_epoch.py.

**Cost:** none beyond that of N740.
