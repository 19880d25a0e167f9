# N401: the output falls below the checker's bound after all sites restart (open, not traced)

- **Found by** the patched campaign of [N330](n330-last-step-waits-for-an-unstated-site.md), seed 92000339 (simulated).
- **Symptom:** under `restore_only_on_release` with steps, the output of slot 230 is 666,666 kW, and the checker expects at least 1,000,000 kW.
  The rise of slot 224 is recorded as applied, and all sites were killed for 300 ms in slot 225, with their disks kept. It resembles N146.
- **Cause:** unknown. Either the controllers restore load without authorization, or the checker ends that authorization too early. No fix was attempted.
- **Test:** `campaign-92000339.yaml` is expected to fail.
