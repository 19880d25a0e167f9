# W8: a change of the policy ignored a longer hold, canceled a release, or restored all load

- **Found by:** model testers of changes, of requests and of leads.
- **Symptom:** (1) after `min_hold_ms` went from 2 s to 10 minutes, load came back 9 s after the rise. (2) A larger step stopped a released fall until a second release. (3) Turning off `restore_only_on_release` restored everything at once if a proposal of 0 kW stood.
- **Cause:** (1) the state had a timer's end, and a new policy could only shorten it. (2) Pinning made the demand equal the output, which ended the authorization. (3) Any setpoint ends the pin, also an old standing one.
- **Fix:** (1) the state has the timer's start, and the duration is that of the policy in force. A cluster without any policy keeps no start, so its first minimum hold counts from the change. (2) The authorization outlasts the pin. (3) Load that waits for a release while a setpoint stands keeps waiting for it. Ending the pin only on a new proposal was rejected: replicated offers of 0 kW have no first slot, an older 0 kW of a higher site hides a new one, and a cyclic master writes anew every second anyway.
- **Tests:** `TestRaisedMinHoldProtectsLoadThatIsAlreadyShed`, `TestChangedPolicyKeepsARelease`, `TestOldProposalRestoresNoLoadThatWasWaitingForARelease`; `policy/raised_min_hold_ignored`, both `policy_change_cancels_release` and `policy/policy_change_restores_all_load` in repro/.
- **Cost:** case 3 needs the one `release` that it needed before the change. A shorter hold or a larger step still applies from the next setpoint, as documented.
