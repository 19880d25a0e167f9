# N803: a removed site restored its load at a restart

- **Found by** a model tester of the fix for OU8, which had caused it, on real processes.
- **Symptom:** under a restoration policy, a removed site had followed one fall. After a restart it showed a share of 0 kW, and shed again at the next fall.
- **Cause:** it adopts slots of the new epoch with the shares of its last one. A start chose the epoch by the stored slot.
- **Fix:** a start keeps the site's last epoch if that has a restoration policy.
- **Sibling,** found by the next model tester: a start after a rewind chose the epoch in a second place. Both now use one rule.
- **Tests:** removed_site_loses_share_at_restart.py and removed_site_loses_share_after_rewind.py in repro/configuration.
- **Cost:** none found.
