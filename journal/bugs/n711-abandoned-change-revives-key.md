# N711: an abandoned change made a replaced key valid again

- **Found by** a model tester of the operator's tools.
- **Symptom:** an outdated cluster file with a site's replaced key was applied, and the change failed. Every peer then accepted that key, also after a restart.
- **Cause:** the keys of the stored successor were accepted until a later epoch, although its change had ended.
- **Fix:** at the first timely decision without the change, a controller marks the stored record as abandoned, and drops its keys. It removes the mark if that change begins anew.
  While it is fenced, it keeps those that admit nobody new: its own, and those of members without a key in force.
- **Tests:** `TestAbandonmentOutlastsARestartAndEndsIfTheChangeIsRepeated`; repro/security/abandoned_change_revives_replaced_key.py and restarted_site_refuses_abandoned_key.py.
- **Wrong guesses:** the first fix dropped all keys after 5 s, in memory. A model tester then moved a cluster to site keys twice while a site was cut off, and that site
  stayed fenced (repro/security/site_cut_off_during_repeated_key_change_stays_fenced.py). The second accepted all keys again while fenced, and so after each restart.
- **Cost,** derived: one more write of the record for each abandoned change, and a third value of its state byte. A site that misses the repetition of a change
  that replaces the keys of all peers needs a current cluster file, like any site that misses such a change.

A controller that has seen no decision since it stored the keys accepts them. Its disk and its datagrams are the same whether the change was abandoned or came into force, and in the second case its peers use no others.
