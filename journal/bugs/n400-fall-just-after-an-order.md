# N400: load is restored below a hold that ends just after an order (open)

- **Found by** the patched campaign of [N330](n330-last-step-waits-for-an-unstated-site.md), seeds 92000207, 92000388 and 92000850. All runs are simulated.
- **Symptom:** under `restore_only_on_release` with steps, "too little load is shed", in each run 4 slots after an order of 0 kW was submitted.
  In seed 92000207 the order is submitted in slot 192, slot 194 has a setpoint of 0 kW, and the output falls from 284,804 kW to 0 kW in slot 196.
- **Probable cause,** from the code and the timing only: `isOrderAwaitingCensus` accepts a census from after the order's slot, so a hold that ends just after the order counts as ended before it.
  [N186](n186-ended-hold-cancels-order.md) lists that as a cost. The policy excepts only a hold that ended before the order, so the checker would be right.
- **Not attempted:** a fix, or an experiment that confirms the cause.
- **Test:** `campaign-92000207.yaml` is expected to fail.
