# Review of configuration changes

A model-labelled review of what the campaign cannot see: the simulator has no shadow mode, shares or addresses, and no run has more than three changes.

## Ten years of changes

One real process starts on a generated directory of 1,000 members, in which each weekly epoch replaces two sites, and every tenth an acceptor. The host was busy.

| Directory | Until the API answers | Peak memory |
|---|--:|--:|
| 1 epoch | 0.10 s | 24 MB |
| 500 epochs (80 MB), all loaded | 1.96 s | 255 MB |
| The same, the newest 32 loaded | 0.35 s | 42 MB |

Deleting old epochs was rejected, because they are the record of who changed what. Dropping them from memory at run time was not built: a year of weekly changes without a restart takes about 25 MB.
An edit of a cluster file whose epoch is no longer loaded reads as outdated, and applying it needs `--base-epoch`.

A new site's download does not grow with the number of epochs. The newest record, with 998 removed IDs, has 107 kB, or 24 kB after `zstd -3`. Earlier ones are fetched as differences, and only within the retention.

## Faults found

| Fault | Why no test saw it |
|---|---|
| A site that ran before it was added took itself for a head, and its empty final offer ended the collection. A roster "lists" any ID that it does not name as unlisted. The slot missed its highest proposal in 3 of 40 runs without loss on 100 ms links, and 1 of 12 on 5 ms links | The offer must win a race of under 1 ms, for both groups that hold the proposal |
| A new site applied the last slots before its epoch, in 29 of 30 runs with delays from 25 ms. It lacks that configuration, so it used the new share and shadow mode | The kilowatts and the epoch were right |
| Removed acceptors ignored the new committee's recovery, so their open slots stayed pending | Every test restarted them, which replaces their topology |
| Removed IDs counted as voters on the network's delay. With half of all IDs removed it could not rise, and with two fifths not fall. They also thinned out the spares | Few IDs are removed in a run |
| After a restart during a change, a controller had none of the pending addresses | The simulator has no addresses |

The engine's fuzz test lacked four message types, and never changed the configuration. With both, 100 s of fuzzing found no panic; nor did 100,000 compressed payloads or 238,000 edited cluster files.
A key rotation during a replacement of the committee disturbed neither, in one run of 10 real processes.

## Left open

An added site has its share from the first slot of its epoch, and does not count toward `max_excluded` until it has run. So that limit did not bound the load that nobody sheds. A warning came first; a change is now refused if more sites than that, with a load, are new or down.
