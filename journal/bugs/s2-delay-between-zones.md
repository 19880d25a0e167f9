# S2: delay between zones is never discovered

**Found by** a model tester of the knowledge layer. With 80 ms more between 3 zones, all 12 controllers stayed fenced.

**Cause:** the delay estimator assumed that a slow link delays all peers. One timely datagram from the own zone reset the late run, and four reset the slowdown. Late decisions also had no acknowledgement round.

**Fix:** a second estimator takes only the samples of other zones. It can raise the slowdown, given two late peers, and only it can lower one that the own zone has not shown. A zone that holds a quorum counts all peers.
The lab got the link key `zone_delay_ms`.

**Wrong first attempt:** the second estimator also accepted one late peer after 4 slots, as the first does. The child of a faulty relay then blamed its own link.

**Wrong second attempt:** it separated the zones at all times. On the congested cellular network of S10, outputs were then valid for 65% of the time, against 83% at bdbd3e2 (6 seeds, simulated).
It now does so only while slots are late and unmarked, or the roster records a delay of all links. That gives 80%.

**Not chosen:** the width of the clock frame, which shows the delay that a quorum needs. Frames are 40 s apart, and queues widen them too.

**Limit:** the zones of the cluster file must describe the network. Slow paths within one declared zone are still masked by its fast ones.

**Measured (simulated):** 12 to 100 controllers with 60 or 80 ms recovered on 3 of 16 seeds before, and on 32 of 32 after.

**Cost:** a controller with a measured delay and no traffic across zones makes one more round trip in 5 slots.

**Tests:** `TestDelayBetweenZonesIsDiscovered`; `repro/links/slow_trunks_fence_cluster.py`.
