# N100: the simulator restarted controllers without the boot check

- **Found by:** the fault campaign, seed 13000135.
- **Symptom:** under `restore_only_on_release`, all eight sites lost power just after a rise, and the output then fell to 0 kW without a release.
- **Cause:** only the node flagged the output journal as changing and checked the boot ID ([D9](d9-power-cut-restores-output.md)). A simulated site restarted with its previous output, and stated it as known.
  The census then showed that nobody had applied the rise. So no simulated power cut ever reached the engine's rules for a lost output.
- **Fix:** the simulator runs the node's `OutputChanges` and the store's `CheckBoot`. Each power loss and torn write changes the boot ID. The flag's sync takes the disk's mean time, so a cut can precede it.
- **Test:** `power-cut-during-a-rise.yaml` in testdata/campaign. It failed with 9 of 21 seeds before, and with none of 41 now.
  Its three seeds later passed without the fix too. `power-cut-directly-after-a-rise.yaml` fails without it on 23 of 23 seeds.
- **Cost:** none in the product.
- **What the failure shows about the product:** if the remainder of D9 hits every site that has applied a rise, and its request has ended, that load is restored without the restoration policy.
