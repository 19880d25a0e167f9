# N1122: a late retraction is lost, so a withdrawn request is shed

Fixed: [only an offer raises the floor](../one-slow-site.md#only-an-offer-raises-the-floor), and retractions are deleted.

- **Found by:** a model tester, on real processes.
- **Symptom:** all links have an undeclared 130 ms (stride 2), and one site's datagrams take 500 ms more. It proposes, and withdraws after 1.5 s.
  The output first rises 9 to 12 slots after the withdrawal, in 8 of 8 trials. With 300 ms more, it does not.
- **Cause, by reading:** the site's offers miss each decision, so a census raises the floor. The [retraction](ou6-ended-request-is-shed.md) travels only in offers.
  A head carries late holds and raises to the next instance, but no retraction, and nothing that arrives after that instance's cut-off.
- **Tests:** `TestWithdrawnRequestIsNotShedEvenIfEveryOfferIsLost`, `repro/holds/late_site_sheds_withdrawn_request.py`.

## Failed attempts

| Attempt | Go test | Trials of the script with a rise after 9 slots |
|---|---|---|
| `GetOverdue` keeps a retraction that the state lacks | Forwarded only before the next cut-off | 4 of 4 |
| Also, a head gives a retraction of any decided, active slot to the coordinators at its next cut-off | Forwarded in both cases | 2 of 4 on a busy host, beside 1 of 4 without any change |

So neither attempt removes the bug. Whether the retraction then arrives too late, or is dropped earlier, was not traced.

The second attempt also has a risk: it delivers a site's retractions but not its holds, so repeated lowerings could keep every census from raising the floor.
One run with a lower value each second did not show that: the output rose after 20 slots instead of 16.

Untried: a retraction that names its site and slot, and so is valid however late it is, and delays no later census. That changes the wire format.
