# N331: a slot's counts omit a removed site without naming it (open)

- **Found by** the fault campaign, seed 87008550. Its scenario passes with 20 other seeds. All runs are simulated.
- **Symptom:** a change removed site 3 from slot 138 on. The counts of slot 137 had 38 datagrams, and only site 1 as `uncounted`. They lacked the 13 datagrams of site 3. No output is affected.
- **Cause:** on links of 64 kbit/s, slot 137 was decided after slot 138, and its value has a roster of the new epoch too. `listRemovedSenders` takes the previous members from the roster
  of the slot before the epoch's first. That roster already lacked site 3, so it passed for a site that an earlier change had removed.
- **No fix was attempted.** To confirm the cause, a build ignored that roster if it has the anchor's topology. It names site 3, and passes the seed. Nothing else was run on it.
- **Not traced:** whether such counts can be `complete`. By the code they are, if no other site is uncounted.
- **Test:** `campaign-87008550.yaml` is expected to fail.
