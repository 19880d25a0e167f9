# What the feeder fixes cost

A model tester ran one storm on 9 real sites with its own breaker model, three times for each build, on a busy host. The fixes after `f6856751` are not included.

| Figure | `55b1d67d` | `f6856751` |
|---|---|---|
| Breaker operations | 68, 68, 66 | 64, 64, 64 |
| Seconds to shed 20 MW | 0.77 to 0.83 | 0.90 to 0.92 |
| 45 MW | 1.31 to 1.33 | 1.32 to 1.34 |
| 80 MW | 0.85 to 0.89 | 0.75 to 0.87 |
| 110 MW, with two faults | 3.36 to 3.47 | 1.42 to 3.60 |

Bytes were not measured. Each bug's own file has the costs of its fix.
