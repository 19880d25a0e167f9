# N246: writes overload a cluster whose budgets are all 16 (open)

- **Found by** a model developer, in simulations of many writers. 22 of 24 sites write, and there is no fault.
- **Symptom:** outputs are valid for under 99% of the time with 6 of seeds 1 to 20, and for 78% with seed 5.
- **Cause, partly traced:** several senders together exceed a receiver's budget (T2). In seed 5, each of the first 35 slots is over budget, with about twice the usual datagrams, and up to 80 of them are lost. What starts and ends that state is not traced. No fix was attempted.
- **Scope:** `init` and `plan --config` refuse these budgets. With budgets of 24 or 32, or with 32 at eight sites, all 20 seeds are at least 99.9% valid.
- **Test:** `TestKnownIssueWritesOverloadTheSmallestBudget`.
