# N34: one site's power cut made an ended request shed everywhere

- **Found by:** a model tester of the holds, in the fix of [N28](n28-ended-request-sheds-after-stall.md).
- **Symptom:** under a restoration policy, one site lost power while the cluster was disarmed and a request stood. The request ended, and was shed once the cluster was armed again.
- **Cause:** the site restarted [without its last output](d9-power-cut-restores-output.md), and so stated the whole rise as applied. That overrode every controller that knew better.
- **Fix:** the census says whether any controller knows its output. Lost outputs count only if none does.
- **Rejected:** stating nothing for a lost output. A power cut of all sites just after a rise would then skip its minimum hold and steps.
- **Tests:** `TestLostOutputCountsAsAppliedOnlyIfNoOutputIsKnown`; `policy/ended_request_sheds_after_power_cut` in repro/. The Spin model has one controller, and does not cover this.
- **Cost:** by the encoding, up to 2 bytes in each acknowledgement of a withheld slot, under a restoration policy.
- **Limits:** if every site in the census has lost its output, the rise is shed. If only the sites that applied it have, and no decision reflects its mark, the policy does not protect it after its request ends, as if they were absent.

Reading found a sibling. If all running sites applied a rise and lost power, the known output of one that had been down since before it overrode theirs, which restored the load without a release.
An output from an earlier process now counts as known only if it is from after the rise (`TestControllerThatWasDownDuringARiseOverridesNoLostOutput`). The cost: if every site has restarted and one has lost its output, an ended request is shed.
That was a wrong guess at the cause of campaign seed 13000135. There all eight sites restarted with their previous output and took it for known, because the simulator [lacked the boot check](n100-simulator-lacks-boot-check.md).
