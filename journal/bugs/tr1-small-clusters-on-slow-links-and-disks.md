# TR1: small clusters miss bounds on slow links and disks

The campaign found these. Each concerns timing alone. `gridpact sim FILE` runs them. `campaign --field` failed in 1 of 100 runs.

| Scenario | Failure | What is known |
|---|---|---|
| [Slow syncs](../../internal/lab/acceptance/testdata/known/slow-syncs-take-a-third-round.yaml) | A slot without a fault takes three rounds | It fails on every seed with syncs of 50 ms, on three of four with 30, and on none with 20. The schedule does not know the disks' speed, which is the probable cause |
| [Needless stride](../../internal/lab/acceptance/testdata/known/needless-stride-beside-a-long-link.yaml) | A stride stays, although each instance takes 145 ms | One of four sites has a measured delay of 100 ms. The stride begins with the roster that records it, so the schedule of that roster probably requires it |
| [Three sites](../../internal/lab/acceptance/testdata/known/three-sites-stall-with-a-quorum.yaml) | Nothing is decided from slot 174 to 201, although two of three sites are connected | The action delay is 8, and some links have 64 kbit/s. One site returns from an isolation, and the outages of the others overlap with its catch-up. Not traced further |
| [LTE](tr1-lte-site-disarms.yaml) | An LTE site is disarmed for 47 ms, long after the faults | One decision reaches a site 386 ms after its slot's start. 2 of 20 seeds fail |
| [A change of the committee](tr1-third-round-in-a-committee-change.yaml) | A slot without a fault takes three rounds | No coordinator proposed in round 1, under a stride around the change. It was found with load groups (3 of 20 seeds), and fails without them too (2 of 20). Not traced further |

The first three fail on 20, 15 and 15 of 20 seeds, and are expected failures in CI. The last two are too rare for that.
| [Narrow links](tr1-invalid-on-narrow-links.yaml) | One of five outputs is invalid for 1.2 s, long after the faults | All links have fallen to an undeclared 128 kbit/s. It fails on 2 of 8 seeds, and on 3 of 8 at 8e107f50. Not traced |
