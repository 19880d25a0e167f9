# Predicting latency and traffic

`gridpact plan` must be within 15% of the simulator, answer at once for 10,000 controllers, and stay right while the
engine's timeouts are tuned. All figures here are simulated.

The sections up to "The roofline" describe the analytic model, last present at 9b27cf8. "Simulating instead" says why it was replaced.

## Options

| Option | Outcome |
|---|---|
| Run the simulator | Exact, but a storm of 1,000 controllers ran at 26 slots/s, and p99.9 needs thousands of slots. It also explains nothing. |
| Fit curves to simulator runs | Not built. The fit would go stale with each change to the timeouts. |
| Print `Timing.Announce + Timing.Spread` | Not built. These are timeouts, with the largest jitter and allowances in each hop. |
| Walk `overlay.Topology` | Chosen. Arrival times come from the real tree, repairs from the real timeouts, sizes from the real encoder, and traffic from the real role assignment of 64 slots. |

The storm is a list of outcomes (no repair, a parent's retry, a pull, a second repair, a lost round), each with a
probability and a latency. One constant is a guess that was never tuned: a hop on the slowest path has 0.7 of the jitter.

## Wrong guesses

- **Every loss takes a pull.** That gave a p50 of 126 ms against 115. Most losses hit a leaf, and its parent's retry is faster.
- **A pull fails if the peer lacks the decision too.** That gave a p99.9 of 343 ms against 98 at 3% loss. The peer holds
  the request, and answers after its own pull.
- **Only pulls repair a second loss.** The certifiers' polls carry the decision too, and often come first: 111 ms against 96.
- **The first 24 slots are typical.** The predicted bytes were up to 26% too low, but traffic fell to them within 64
  slots. The test now measures from slot 64 on, and compares the median busiest link: the maximum of a run also holds the
  start and the acceptors' clock checks (42 against 28 at 100 controllers).
- **Certifiers at 10 controllers carry 26 datagrams, not 19.** They did not. Clocks 0.1 ms ahead sent offers before the
  true slot start, and the measurement gave them to the wrong slot.
- **Slow links cost no extra traffic.** If depth 1 takes more than about 205 ms, every controller pulls the certificate in
  every slot (+4n datagrams), and the top level offers again to round 2. Both are now in the model.
- **Depth 1 after a crash is one formula.** It moves in steps of a slot with the roster rules, loss and overlapping faults.
  Errors ran from -55% to +50%. It is printed as rough, and is the one figure that the test does not limit.

## Held-out sets

The first had 13 clusters. One (1,000 controllers, 512 kbit/s, budget 64) never became live, which the plan does not
foresee: it reported only a p99.9 of 170 ms. Seven were within 15% in every limited figure. The other five:

| Cluster | Miss |
|---|---|
| 12, 128 kbit/s, 10 ms | Nearly all figures too low, p99.9 by 55% |
| 20, 15 ms, 1% loss | p50 +17%, p99.9 -24% |
| 64, jitter 8 ms | Busiest link +21% |
| 400, 2% loss | p99.9 +26% |
| 10,000 | Certifier bytes +32%; not explained |

Two changes followed: the polls, and that dead controllers get the last positions, which saves a small cluster a hop.
That used the set up, so a second one of 12 was drawn and run once; docs/planning.md has the result. Nine were within 15%
in every limited figure. The model was not changed afterwards.

Its two p99.9 misses are small clusters. In three similar storms of 5,000 slots, 0.5 to 6% of the slots had no healthy
proposal and took a third round. Without those slots p99.9 was 171, 105 and 176 ms, against plans of about 159, 112 and 176.

## The roofline

Collect + propose + vote + spread with 64-byte datagrams is 88 ms. The engine's calm p50 is 86 ms, so that sum was no
limit: real datagrams have 55 bytes, and votes return while proposals are still being sent. With both it is 79 ms. Even
that assumes three phases, so "impossible for any protocol" is claimed only from the floor, one bare broadcast.

## Simulating instead

Links per controller, trunks and a new broadcast would each have needed their own terms in the model. It already missed p99.9 by up to 55% on
slow links, and could not foresee a cluster that never becomes live. The plan now runs the engine: a quiet day, a day on which all
propose, and a storm. That removed about 350 lines of model, and gave up the instant answer and a real p99.9 for large clusters.

- With the datagram hook, the simulator ran on one goroutine: 10.6 s for three runs of 120 slots at 1,000 controllers. The hook is called between
  windows, so the shards can run in parallel. With that, and 48 slots for the runs without faults, it took 5.4 s.
- Removing the loss from `calm`, as the model did, would merge link classes that differ only in loss. It now has the declared loss.
- A restoration policy hides output changes, so the runs drop it.
- On the rebuilt engine, the quiet day's bytes were 15% above a long run's. The first guess was a start-up transient, and the second too few slots;
  120 instead of 48 changed nothing. The cause was the stage: at 0 kW the decision carries no holds (about 150 kB per slot against 170), and a short
  run stays at whichever stage its seed draws. The stages now start above 0, and the difference is 0.1%.
- On tiered links, the maximum of 120 storm slots was 154 ms and the p99.9 of 1,200 was 106 ms, so the plan wrongly said that 150 ms was out of reach.
  The slot in which 27 controllers fail at once is the likely cause; that was not traced. One late slot in a short storm is now reported as undecided.
