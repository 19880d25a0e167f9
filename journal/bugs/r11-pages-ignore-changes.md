# R11: the page of `up` and the run report ignored changes of the configuration

- **Found by:** a model tester of the pages, in a browser.
- **Symptom:** after `config apply` on `up`, a rename showed "Promise broken", and a removal made every slot a miss. The run report listed removed sites as fenced, and kept the first epoch's t, depth and call bound.
- **Cause:** the checker and the meter knew only the cluster files of a scenario, and `up` has none. The pages took their limits and their list of controllers from the header.
  The charts were also defined once per page load, so an open controller's page kept its old bound too.
- **Fix:** `up` holds its records back until it has read a new epoch from a controller, and adds that file to the checker and the meter under a digest that includes the epoch.
  The pages list the present members, and draw each limit as steps.
- **Rejected:** a new checker for each epoch, which would forget the leases and holds. Sending the file through the lab's records, whose format has no room for it.
- **Left:** on `up`, the checker takes an epoch's parameters from the cluster, not from the operator, and learns of a change only once it is committed.
  `up` runs no added controller, so an addition ends its checks, and the page says so.
- **Tests:** `TestUpPageFollowsChangesOfTheConfiguration` and `TestReportFollowsChangesOfTheConfiguration`, both in Chromium. By hand, on 30 processes: a rename, a removal of 8 with acceptors,
  depth, minimum hold, shadow mode, confirmation count and an addition gave no violation.
- **Cost:** one request per epoch.
