# N711: an abandoned change made a replaced key valid again

- **Found by** a model tester of the operator's tools.
- **Symptom:** an outdated cluster file with a site's replaced key was applied, and the change failed. Every peer then accepted that key, also after a restart.
- **Cause:** the keys of the stored successor were accepted until a later epoch, although its change had ended.
- **Fix:** a controller drops them once it has been live for 5 s without a change in progress, and takes them again if that change begins anew.
- **Test:** repro/security/abandoned_change_revives_replaced_key.py.
- **Wrong guess:** a fenced controller can go on refusing them. A model tester of this fix applied the same keys again while a site was cut off, and that site
  stayed fenced (repro/security/site_cut_off_during_repeated_key_change_stays_fenced.py).
- **What remains:** a restarted or fenced controller accepts them until it has been live for that time, because it can have missed the start of that epoch. The next change ends that.
