# N331: a slot's counts omitted a removed site without naming it

- **Found by** the fault campaign, seed 87008550. All runs are simulated.
- **Symptom:** a change removed site 3 from slot 138 on. The counts of slot 137 had 38 datagrams, and only site 1 as `uncounted`. They lacked the 13 datagrams of site 3. No output was affected.
- **Cause:** on links of 64 kbit/s, slot 137 was decided after slot 138, and its value has a roster of the new epoch too. `listRemovedSenders` took the previous members from the roster
  of the slot before the epoch's first. That roster already lacked site 3, so it passed for a site that an earlier change had removed.
- **Fix:** that roster counts only if its slot names the previous epoch. Otherwise every removed site is named, as for an undecided slot.
- **Rejected:** comparing the two rosters' topologies. It passes the seed, but topologies come from a bounded cache, so one epoch can have two.
- **Cost:** such counts also name the sites that earlier changes have removed.
- **Test:** `late-slot-before-a-removal.yaml` in testdata/campaign.
