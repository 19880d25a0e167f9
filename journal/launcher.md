# The launcher

All figures are from one host with 32 virtual cores that other jobs shared (load average 60 to 200), with 1,000
controller processes. They compare options; they are not benchmarks.

## Fault timing

A power cut must hit all its targets together, and a 300 ms pause must last 300 ms. The history has the true instant of
each signal, so the spread can be read from it. One run per option.

| Option | First to last of 1,000 kills | 100 pauses of 300 ms |
|---|---|---|
| Each controller's goroutine sends its own signal | 625 ms | not measured |
| One loop on one thread at nice -20 | 420 and 405 ms (two runs) | 255 to 414 ms, and 285 to 313 ms |
| Also SIGSTOP to all before any SIGKILL, and a record queue per controller | 13 ms | 299.9 to 301.0 ms |

The wrong guess was that thread priority would be enough. The first kills start the teardown of processes and wake the
launcher's exit handlers, which took the one lock that the signal loop also needed for its records. The last two changes
were made together, and the host was less loaded in the last run, so their separate gains are unknown.

## Starting

A start took about 30 ms of CPU time at 1,000 controllers: 13 to 19 ms to parse the cluster file, 2 to 6 ms to return the parse
tree to the kernel, 1 ms to compile the token pattern, and 2 ms for the data directory and the engine. Turning the garbage collector
off during the parse only moved its cost into the release. The launcher now parses the file once and passes the result in the lab
settings; a deployed controller still parses it, on a CPU of its own.

| `blackout.yaml`, 32 cores, one run each | Each process parses | The launcher parses |
|---|---|---|
| First to last `started` after the kill of all | 1.50 s | 0.81 s |
| Longest from a restart to a decision | 1.88 s | 1.14 s |
| Longest from a restart to live | 2.77 s | 2.26 s |
| Repair to service | 2.38 s | 1.66 s |

The first column ran the first 100 slots only, on a slightly older commit. With other work overloading the host (load average 70 to
195), repair to service took 9.1 s even with the change, without a violation.

Starting processes ahead of a restart and holding them would hide the start
from the recovery figures, so it was rejected.

The kernel sends the parent-death signal when the spawning thread ends, so spawns use threads that are held until the
cluster closes. A process's exit is detected by the end of its log pipe; a blocking wait would take a thread for each.

A cleanup process could remove temporary data after a SIGKILL of the launcher, but it would itself outlive the launcher.
Instead each launch removes the directories whose lock is free.

## CPU time

With a proposal at every controller in every slot (4,000 requests a second) the launcher takes 0.9 cores and under
400 MB. About 10% of the profile is the collection and checking of records; nearly all the rest is HTTP and the
scheduling of its goroutines. A hand-written client could cut that, but the run would no longer exercise the public one.

## Built-in proposals of `up`

A proposal replaces the one that stands at its controller. The first version sent the built-in ones through the API 10 ms
after the cut-off, on a few controllers, and skipped those whose records showed a user's value. That still lost a user's
proposal made in those 10 ms. They now go through the lab control, and the controller ignores them while a user's stands.

## Several hosts

Launchers share only the scenario, the seed, a key and a start time. One host's history cannot be checked alone, since
winning proposals and acknowledgements come from other hosts. A launcher that dies loses its last records, while its
controllers may have acted. The completed history therefore makes them unhealthy from the last record and dead up to
2 s later: the checker already treats the time between a controller's last event and its kill as unverifiable.

## Growth over a long run

In a 10,000-slot storm the host delay rose from 3 ms to 8 to 11 ms at slot 8,996 (`latency.md`). A leak in the launcher or in the
live checker was one possible cause. A model-written review of both found only the rows of `slots.csv` to grow with a storm's length.

| Experiment, one run each | Result |
|---|---|
| That run's history, replayed through the live recorder | 2.0 to 3.0 ms of CPU time per slot in each 1,000 slots, without a trend. Live heap from 58 to 67 MB at slot 8,995, then 79 MB |
| 10,000 slots of 40 real processes, with 3,331 restarts (the storm had 1,747) | 166 to 172 descriptors and 39 or 40 children throughout. From the 6th minute to the 41st: 53 to 55 threads, and 123 to 146 MB resident. About 0.1 cores, also across slot 8,996 |

The resident size rose from 39 to 123 MB in minutes 1 to 6, which we first took for a leak. It then grew by under 1 MB per minute.

During the second experiment the steal time was about 0.2 cores in most minutes, and 2 to 12 cores in five. 16 of its 20 misses fell in two of
those five minutes. So this host has steal episodes that last minutes. That makes the hypervisor the likely cause in the storm, but
does not prove it, and the launcher was not observed for 42 minutes at 1,000 processes.

## Steal time

The launcher reads `/proc/stat` once per slot, which takes 0.3 ms, and stores the difference as a record, so that `check` and a merge
reproduce the figure. A total in the history's trailer would not show when the steal time occurred. Over 20 s the summary had 1.47 cores, and two
separate readings of `/proc/stat`, 20 s apart in the same run, gave 1.40.

The first version of the host delay covered all controllers, and its maximum was 300 ms: a scheduled pause. It now covers the healthy ones.
Steal time does not show load inside the machine: a storm beside other jobs had a mean host delay of 6.7 ms with 0.05 cores of steal time.

The controllers' log reached its 64 MiB limit after 3.5 minutes of the storm, so it has nothing about slot 8,996. Rotation would keep the
newest lines, but would write 300 kB/s to the disk that the acceptors sync, for the whole run. Not built.
