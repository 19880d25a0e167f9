# N247: emergencies overload the few good links of a narrow network (open)

- **Found by** reducing the campaign's seed 12001491 ([S6](bug-s6-fenced-after-the-faults.md)) from 761 to 190 controllers, and removing all its faults. All runs here are simulated.
- **Symptom:** eight of nine links have 64 kbit/s, and the rest 256 kbit/s with a budget of 64. Half of the sites write in each emergency. With 19 random links at an undeclared 64 kbit/s,
  7 of 9 seeds end with 2 to 39 sites fenced. With every link as declared, 1 of 3 does, and its outputs are 82% valid. `init` accepts that network.
- **Cause, partly traced:** in that run a link is over its budget in 128 of 400 slots, against 21 in a run that recovers. The original seed still ends with 25 sites fenced on 407c6cc; whether for the same reason is not shown. No fix was attempted.
- **Test:** `campaign-12001491.yaml` is expected to fail. It has 130 slots, with which 4 of 6 seeds fail.
