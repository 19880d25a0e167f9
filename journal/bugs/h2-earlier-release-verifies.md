# H2: any earlier release verified a copy

- **Found by:** three model testers.
- **Symptom:** long after a release, a change of the configuration or a power cut dropped an absent site's hold.
- **Cause:** one flag for the whole process recorded that a release had been seen. It verified copies that were created, or became stale, later.
- **Fix:** a release verifies only the copies that the process has held as a member since two slots before it. For an incoming copy it only ends the handover's wait.
- **Tests:** `TestEarlierReleaseVerifiesNoIncomingCopy`; `holds/old_release_loses_hold`, `holds/earlier_release_loses_hold_in_removal` and `holds/earlier_release_loses_hold_in_power_cut` in repro/. The last now accepts 504 for its write, and still requires the hold.
- **Cost:** a release within two slots of a controller's first roster does not verify its copies.
