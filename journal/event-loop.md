# The controller's event loop

## Problem

A real run has 1,000 processes on one host and about 19,000 datagrams a second. It must use under 8 cores, and emulated links
need timers accurate to about 0.1 ms. Each process is idle almost always, so the cost is in waking up, not in computing.
All figures are from one 32-core virtual machine that other jobs also used.

## Waiting

A prototype ran 200 processes for 3 s. Each sent a datagram to the next on a random timer. CPU is per datagram: one timer wake-up
and one receive wake-up. Lateness is that of the median process. Three alternating runs:

| Option | GOMAXPROCS | CPU, µs | Lateness p50, µs | p99, µs |
|---|---|---|---|---|
| `net.UDPConn` with read deadlines | 32 | 587, 587, 564 | 645 to 647 | 1,170 to 1,187 |
| The same | 1 | 436, 420, 433 | 622 to 634 | 1,120 to 1,145 |
| A locked thread in `ppoll` | 1 | 483, 458, 506 | 138 to 153 | 343 to 619 |
| Own epoll with socket and timerfd, inside the runtime's poller; raw system calls | 1 | 148, 137, 148 | 87 to 95 | 189 to 512 |
| The same (**chosen**) | 2 | 140, 140, 170 | 87 to 108 | 184 to 882 |
| The same | 32 | 135, 141, 145 | 82 to 91 | 170 to 226 |

Runtime timers round up to 1 ms, so the first two would need 8 to 12 cores and add 0.6 ms per hop. `ppoll` is precise but as costly;
an ordinary system call wakes the runtime's monitor thread, and a raw one does not.

Wrong guess: that one P is cheapest. It gains nothing, because the loop never readies another goroutine. In the real controller it was
worse (one run each, 1,000 processes: p99 host delay 29 ms against 19 ms, 6.2 cores both), so the controller used two.
With background writes, one became [much cheaper](discovery-on-real-hosts.md), and only a busy process now gets the second.

The timerfd [later](controller-cpu.md) moved directly into the runtime's poller, which saves a system call per wake-up.

API requests and sync completions take a mutex and call the engine directly. A channel into the loop would add a thread hand-over to each.

## The disk on the loop

The loop writes history records itself, since they must be stored before events are published. Host delay is a controller's
worst lateness in a slot. All runs are `calm.yaml` on 1,000 processes.

| State | On time | Decision p99, ms | Host delay p99, ms | Cores |
|---|---|---|---|---|
| First version, two runs of 60 slots | 63%, 67% | 280, 334 | 68, 72 | 8.7, 8.8 |
| The same on tmpfs | 98% | 155 | 8.7 | 5.5 |
| History syncs at 125 to 175 ms of a slot; peer logs limited | 100% | 114 | 16 | 5.9 |

Wrong guess: that a page-cache write never blocks. Its p99.9 was 16 ms, and with 2,000 writes a slot that is two stalled controllers in
every slot. The share matched the time that a controller spent in its own history sync. With syncs in the part of the slot that has no
writes, the p99.9 fell to 1.9 ms, and 3 of 139,000 writes blocked for more than 5 ms. In the first version, stalls also made every
controller log every late peer, which took 3% of the host and caused more stalls. The two changes were measured together, while
the engine was changing too, so the table does not separate their gains.

Raw `pread` and `pwrite`, three alternating runs of 40 slots, all slots on time:

| File I/O | Cores | Decision p50, ms | Decision p99, ms |
|---|---|---|---|
| `os.File` | 5.75, 5.86, 5.73 | 100.8, 101.4, 100.5 | 132, 134, 134 |
| Raw (**chosen**) | 5.20, 5.35, 5.12 | 99.1, 99.4, 98.9 | 105, 116, 111 |

The cost: a write that blocks also blocks garbage collection, and a disk that blocked page-cache writes stopped the loop like a pause.
[The write buffer](write-buffer.md) later took the writes to a slow disk off the loop; only the loop's own writes are still raw.

What remains is flat. Before raw file I/O, the scheduler and epoll took 21% of the samples, HTTP proposals 12% (one per controller and slot
in this scenario), the engine 13%, sends 6%, clock reads 4% and lab records 4%. The median host delay is still about 3 ms; all processes
wake at the slot boundary and share 32 cores.

Memory is 7.4 to 8.1 MB per controller (proportional set size) with default garbage collection. Parsing a cluster file of 1,000
controllers takes 10 ms and 2.9 MB, which is returned to the kernel at once.

## Clock

NTP slews `CLOCK_MONOTONIC` and `CLOCK_BOOTTIME`, which would hide a slewed wall clock from the engine. `CLOCK_MONOTONIC_RAW` stops in
suspend, which would extend a lease. The loop adds the suspended time to the raw clock. Suspend itself is untested.

## Lab mode

- **Link.** The sender holds a datagram through the receiver's serialization, and the receiver holds it only behind a backlog. A test shows
  that the delivery times equal the link model's. The receiver uses kernel timestamps, so a pause does not count against its budget.
  One difference from the simulator: SIGKILL loses, and SIGSTOP delays, the datagrams that are in emulated flight. A chain kill sends them first.
- **Control.** The first plan was HTTP on loopback with a buffered record stream. It costs system calls, loses the buffer at SIGKILL, and needs
  protection from web pages. An inherited socket and a ring in shared memory have none of these problems.
- **Count.** The datagram counter is in the shared memory. A run's total of 789,600 equalled the kernel's `OutDatagrams`.
