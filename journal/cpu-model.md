# CPU time in the simulator

## Problem

10,000 real controllers on 25 machines of 8 cores had no slot on time, while the simulator, in which CPU time was free,
had all.

## Options

| Option | Verdict |
|---|---|
| Time each engine call on the host | Not deterministic, and wrong: the engines of a shard share their trees |
| Give each engine its own topology, and count its work | 4 MB per engine at 10,000, so 40 GB |
| **Count inputs, outputs and used trees; multiply by fixed costs** | Chosen. The topology reports each item that a call uses, and the simulator keeps the keys of each process's cache |
