# N624: under loss, a valid output lasts only 17 ms

- **Found by:** a model developer, whose run was not kept. The figures below are simulated: 21 and 100 controllers, a new output in each of 200 slots, one seed for each case.

| Loss | Shortest time for which one value stayed valid | Shortest announced validity |
|---|--:|--:|
| 0 to 25% | 141 ms | 18 ms |
| 30% | 1 ms; 77 of 23,376 were below 50 ms | 1 ms |

- **Probable cause,** from the code: `valid_until` ends before the next slot's action time. A slot whose certificate is late is applied just before that.
- **Not changed:** the checker found no unequal valid outputs in these runs, and no promise gives a least duration. Hiding a short validity would only make the output invalid for longer.
