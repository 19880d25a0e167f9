# The default for a mass loss

## The problem

`max_excluded` defaulted to 2t. That is 60 of 1,000 sites, but also 60 of 10,000, and 12 of a model tester's 200. One further loss disarmed
the whole cluster, and the status named no remedy. Raising the limit took an edit of the cluster file in the middle of an emergency.

## Options

| Option | Cost |
|---|---|
| Continue while under half are missing, by default | A site that is cut off keeps its old output. Beyond t failures the requirements prefer a refused slot to a split, so nearly half of the grid must not differ without anyone's choice |
| Keep 2t | The tolerated share shrinks as the cluster grows: 0.6% at 10,000 sites |
| A second key beside `max_excluded` | Two settings for one limit, and a new field in every epoch |
| **2t or 6%, and one command that sets the largest minority** | Chosen. 6% is what 1,000 sites with t = 30 already had |

`gridpact config mass-loss continue` is an ordinary change of the configuration, which needs only decisions, and so works while the cluster is disarmed.
The status gives the command only if it would help, that is, while fewer than half are missing.

## What keeps the small limit

- A file of version 4 or earlier without the key. Its controllers compare it with the epoch that they stored.
- `resume` without any data. Silent members can be a running cluster, and a choice about shedding must not make a second cluster easier to start.

Maintenance follows `max_excluded`, although a review had argued for the small limit. Sites that are down count toward it too, so after a
mass loss no crew could have put a site into maintenance.
