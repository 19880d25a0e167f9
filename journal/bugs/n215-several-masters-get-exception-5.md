# N215: several masters per site got exception 5 on the reference link

- **Found by** a model tester of the core, on real processes.
- **Symptom:** each of four sites had three Modbus masters, which wrote a new value once per second. About 80% of the writes got exception 5. They acted.
- **Causes:** a site with two unconfirmed publications lost its burst, which then kept it at two or more. And a newer record from a site postpones the acknowledgement until the replica's next sync.
  The replica had used its allowance by then, so the acknowledgement waited another slot, in which the same could happen.
- **Fix:** a link that carries the reference budget keeps its burst, and an acknowledgement that was due at the slot's start may exceed the allowance there.
- **Test:** `TestWritesOfSeveralMastersPerSiteAreConfirmedWithinTheModbusTimeout`. The tester's script had 2, 0 and 0 such replies of 240. It is not kept, because a busy host can fail it.

Simulated, with 1,000 controllers in the emergency `rise` and seeds 1 to 3:

| Rule | Reference links: busiest slot (bound: 11,640 datagrams) | Narrow links: time to shed |
|---|---|---|
| Before | 11,099 | 750 ms in each |
| A burst in every slot | 11,903 | 1,000, 750, 750 ms |
| **The same, but not on narrow links, or in the second slot after an idle time** | 11,110 | 750 ms in each |

Withholding the burst only from a single source that outruns its confirmations was not built. It passes that scenario only because each site has one source there.
The first fix passed in the engine's tests and left 4% on real processes. The tests had synced at once, while a controller syncs in the second half of a slot.

A model tester showed that the fix overloaded trunks: with 144 sites and trunks of 768 kbit/s, the simulated median time to shed doubled to 1 s.
It no longer applies if trunks are declared: `TestContinuousWritesDoNotDelaySheddingOnTrunks`. Undeclared ones were not measured.

**Cost:** 4% more datagrams on average in that scenario. The time to shed is unchanged on reference, tiered and cellular links. What is left is under [N48](n48-confirmation-exceeds-modbus-timeout.md).
