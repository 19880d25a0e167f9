# N119: an offline rise of `confirmation_count` made every site a holder

- **Found by** a model tester of the holds, on real processes.
- **Symptom:** with two members of one group down, the first shed after `config offline` never ended.
- **Cause:** with a count of 1, the idle state omits its empty list of holders. Under the new count, that read as "any site".
- **Fix:** the state is read under the count of its own epoch.
- **Tests:** `TestOfflineRiseOfTheConfirmationCountAddsNoHolder`; repro/configuration/offline_count_makes_all_sites_holders.py.
- **Cost:** after a `resume` from an idle state of an epoch that had a count of 1, or that is lost, a fall does not wait for an absent group's hold that has never shed load.
