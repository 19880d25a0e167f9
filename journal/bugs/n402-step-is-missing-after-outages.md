# N402: the output stays at an expired order after repeated outages (open, not traced)

- **Found by** the fault campaign, seed 39000205 (simulated).
- **Symptom:** an order of 1,343,058 kW for 7 slots is submitted in slot 192, among power cuts of all sites, full disks and old disks. An earlier change gave the policy steps of 170,280 kW.
  In slot 288 the output still has the order's value, and the checker expects one step less.
- **Cause:** unknown, in the controllers or in the checker. No fix was attempted.
- **Test:** `campaign-39000205.yaml` is expected to fail.
