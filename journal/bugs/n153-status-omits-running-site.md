# N153: blocking the sites in `absent_groups` did not end the wait

- **Found by:** a model tester of the clients.
- **Symptom:** two members of a group were down, and a third had restarted. The operator blocked the two listed sites, and the output still did not fall.
- **Cause:** since [R10](r10-absent-groups.md), the status omitted a running site while it named an absent member of its group. That site's own copy is unverified, so it prevents the fall too.
- **Fix:** the status names every site that has lastingly prevented a fall. An earlier change had only told operators to repeat the blocks.
- **Tests:** `TestBlockOfEachSiteInTheStatusEndsTheWait`; repro/commands/blocking_listed_sites_does_not_end_wait.py.
- **Cost:** the list and its gauge can include running sites, which need no block if the absent ones return.
