# What the last campaigns and audits left

Two campaigns of about 10 million slots ran, at 15acbc6 (from seed 2000001) and at bfbd7ea (from 3000001). They failed 154 of 25,000 and 135 of 24,807 runs. Earlier batches of the
stricter campaign had failed 1.6%, 1.0% and 0.8%. `gridpact campaign --seed SEED --slots 400` repeats one run.

| Seeds | Failure | What is known |
|---|---|---|
| 3018737 | The output stays at 328,202 kW after the only request has ended | Slots are refused and marked meanwhile. Restarts with old disks precede it. Not traced further |
| 3015158 | Too much load is shed | Not traced |
| 3021972 | The same | Links of 64 kbit/s; slots had stopped being decided |
| 3020039 | A setpoint rests on an ended request | The run has blocks and old disks. In seed 707217 a restarted controller's last output outranked a vote and dropped a block, which is unfixed |
| 2001508, 3008080, 3015950, 3021333 | An early mark, or valid outputs that differ | Drift of 50 to 160 times the assumed 100 ppm |

The audit at 15acbc6 saw a fall that came 6 s after its request had ended, in a storm; 5 s are allowed. The run at bfbd7ea did not, although nothing that concerns requests had changed.
The likely cause is that every restarted replica makes the census unverified for about 1 s. The next thing to try is to let a verified member of a group speak for an unverified one.

The audit's other failures were three slots per run during host lag. Five of those six missed 150 ms in the steps with slow links.
