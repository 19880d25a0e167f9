# AV5: outputs lapse with t dead on busy hosts (open)

Both parts were found by model developers in the simulator, and all figures are simulated.

- **Lapses:** with 15 of 31 acceptors dead, 128 kbit/s and `host_delay_ms: 100`, 2 of 30 seeds are disarmed at the end of the run, after 55 s. Each decision needs every survivor.
  [CI3](ci3-slow-return-after-t-crashes.md) has the cause and the attempts; no further fix was tried. The expected failure is `TestKnownIssueBareQuorumLapsesOnBusyHosts`.
- **A request that is shed late after mass restarts on narrow links,** in about 2% of the runs, did not repeat. The report names no scenario, but its rate and symptom are those of
  [N821](n821-dead-relays-among-slow-links.md), which is fixed. That scenario passed with 32 of 32 seeds. A restart of all 31 controllers on undeclared 64 kbit/s passed with 90 of 90.
  At a rate of 2%, so many passes have a probability of 9%.
