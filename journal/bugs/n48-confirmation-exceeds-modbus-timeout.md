# N48: a Modbus write gets exception 5 without a fault

- **Found by** the black-box audit, check `proposal-accepted`, in its emergencies.
- **Symptom:** a changed write got exception 5 after 0.8 s. The write is in force, and the master must repeat it.
- **Causes:** bursts of replication came from saved credit, which masters used up after two writes. A record for the third replica displaced the acknowledgements that other sites awaited.
  On a small budget, an acknowledgement waited for the next slot, although the current one had a datagram left.
- **Fix:** there is no credit; only writes that outrun their confirmations lose the burst. Acknowledgements go first, and those from earlier slots always fit. They leave at once on any link, within the allowance.
- **Tests:** `TestWritesOnShortLinksAreConfirmedWithinTheModbusTimeout`, two of whose cases were expected failures before the fix.
- **Cost:** by the rule, a site in a sustained emergency sends two or three datagrams of replication per slot instead of one.

Simulated with 24 controllers and four seeds. Each master writes a new value as soon as the last is confirmed.

| Writers | Delay | Budget | Over 0.8 s before | After | Longest after |
|---|---|---|---|---|---|
| 24 | 5 ms | 128 | 53% | 0 of 6,585 | 755 ms |
| 24 | 20 ms | 128 | 44% | 1.2% | 1.27 s |
| 1 | 5 ms | 32 | 2.6% | 0 of 236 | 665 ms |
| 24 | 5 ms | 32 | 27% | 58% | 2 s (3 s before) |
| 1 | 90 ms | 128 | 15% | 15% | 965 ms |

## What was left with replica groups

`TestKnownIssueConfirmationExceedsTheModbusTimeoutWithoutAFault` has the last two rows.

- On a small budget, replication gets one datagram per slot, and a clique in which all four write needs three from each. [Faster replication](../hold-quorums.md#what-did-not-work) delayed the shedding itself.
  Bursts on fast links with small budgets, if the duties of all peers leave room, were tried too. The fourth row fell to 0 of 1,545, but a controller in `reports-after-a-long-collection`
  was sent 33 datagrams on a budget of 32. In emergencies of 1,000 controllers on that budget, under 99% of the outputs were valid in 8 of 48 runs, against 6. It was not kept.
- With [several masters per site](n215-several-masters-get-exception-5.md), up to 0.6% of the simulated writes are late on the reference link, and 4.5% at 20 ms. Below the reference budget, such a site still loses its bursts.
- A confirmation needs the next cut-off, a round trip to the replicas, and the decision that raises the floor. With 90 ms per hop, the replicas had every late write by 0.8 s, and only the decision was missing.
  No rule meets a fixed timeout on every link. A longer timeout would exceed the usual 1 s of masters, which then report a lost controller, and an earlier reply would bring back H3.

## With per-site bounds

A write is protected by the decision of its first slot, so the causes in replication are gone. Seven libmodbus masters on real processes over loopback made 84 writes
and 1,176 reads without an error, and the longest write took 290 ms (repro/interfaces/libmodbus_default_timeout.py).

The delay of the links remains. In one run the offer is decided after the timeout; in another it is lost and the site is then destroyed. Until the timeout the site has
received the same, and a normal response would be wrong in the second. It answers with exception 11, and `--modbus-response-timeout` follows the master's timeout.
Exception 5 promises a later response, for which NModbus waits. Exception 6 would say that nothing has changed.
