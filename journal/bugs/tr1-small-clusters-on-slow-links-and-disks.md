# TR1: small clusters miss bounds on slow links and disks

The campaign found these. Each concerns timing alone. `gridpact sim FILE` runs them. `campaign --field` failed in 1 of 100 runs.

| Scenario | Failure | What is known |
|---|---|---|
| [Slow syncs](tr1-slow-syncs.yaml) | A slot without a fault takes three rounds | It fails on every seed with syncs of 50 ms, on three of four with 30, and on none with 20. The schedule does not know the disks' speed, which is the probable cause |
| [Needless stride](tr1-needless-stride.yaml) | A stride stays, although each instance takes 145 ms | One of four sites has a measured delay of 100 ms. The stride begins with the roster that records it, so the schedule of that roster probably requires it |
| [Three sites](tr1-three-sites-stall.yaml) | Nothing is decided from slot 174 to 201, although two of three sites are connected | The action delay is 8, and some links have 64 kbit/s. One site returns from an isolation, and the outages of the others overlap with its catch-up. Not traced further |
| [LTE](tr1-lte-site-disarms.yaml) | An LTE site is disarmed for 47 ms, long after the faults | One decision reaches a site 386 ms after its slot's start. Eight other seeds pass |
