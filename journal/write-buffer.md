# The history's write buffer

## Problem

On a disk capped at 20 operations per second, a `pwrite` into the page cache blocked for up to 4.7 s. The event loop made that call,
so the controller stopped relaying and deciding. The likely cause, not traced, is that a write updates the file's modification time
and so waits for the ext4 journal. Reads held the same mutex as writes, and with `relatime` a read after a write updates the inode too.

Two things had to stay true:

- **Promise 2.** It rests on the synced votes of a quorum, not on the history. A vote leaves the log only when its decision was read
  from the segment and synced, so a buffered record must not count there. In memory, an acceptor retires a vote as soon as it can read the
  decision, so the buffer must never drop a record: a failed write stays in it, and a full buffer rejects new slots instead.
- **The audit's `kept-disk` check.** A controller that is killed right after a report must not answer `pending`. Plain write-behind
  loses that race, so the report has to wait for the write whenever the disk allows it.

## Options

| Option | Assessment |
|---|---|
| Write behind, and report at once | Breaks `kept-disk` on a healthy disk. Not built |
| Hold reports until the write ends | Keeps `kept-disk` exactly, but that controller's clients learn each decision seconds late. Not built |
| A mapped file | The first store after each writeback faults, and waits for the same journal. Not built |
| A buffer in `/dev/shm` | Survives SIGKILL at no cost, but puts state outside the data directory, and leaks it. Not built |
| `RWF_NOWAIT`, `io_uring` | As far as we know ext4 refuses the first for buffered writes, and containers often forbid the second. Not tried |
| A goroutine always writes; the report waits up to 20 ms | No miss on the slow disk, but too costly on a shared host. It is `--background-writes` |
| **The loop writes, unless the disk is busy or was slow** | Nearly free on a healthy disk. One stall when a disk turns slow. The default |

The store is the same for both. Its mutex is released around each file operation; a read repeats if the buffer changed meanwhile. A slot
above the newest written cell reads as missing without I/O, and files are opened with `O_NOATIME`. Only the loop's own writes are raw system
calls, because a raw call that blocks keeps its P. Marks and counts wait for the next decision, so a slot has one write instead of two.
These parts were not measured separately.

## Slow disk

One virtual machine of 8 cores ran 400 real processes with `hosts.yaml`'s link and load, for 160 slots. Every fifth controller had its
directory on ext4, the others on tmpfs. The cap of 20 operations per second began about 35 slots into the run and lasted to the end.
The first two versions and the last alternated; the third ran afterwards. No run violated a promise.

| Version | Missed slots | Worst decision, ms | Slots with a healthy controller counted out |
|---|---|---|---|
| Before | 42, 12, 26 | 5,920, 1,515, 2,721 | 31, 18, 29 |
| Adaptive, slow from 20 ms | 4, 0, 4, 4 | 1,068, 132, 1,042, 873 | 7, 0, 6, 7 |
| **Adaptive, slow from 50 ms** | 3, 3, 4 | 872, 830, 1,037 | 5, 8, 7 |
| Always in the background | 0, 0, 0, 0 | 139, 134, 146, 140 | 0, 0, 0, 0 |

All adaptive misses are consecutive, where the cap begins. A fourth run of the old version did not start in time, before its cap.
A second machine ran 200 controllers. Its first round gave 38, 2 and 0 misses (before, adaptive, background). Its later rounds say nothing:
steal time exceeded its own CPU time, the versions missed 18% to 58% of the slots, some before the cap, and one run did not start.

A decision's time is taken when the engine learns it. On a stalled disk its report follows up to 20 ms later, which these figures leave out.

## Cost on a healthy disk

The same machine, all 400 directories on ext4, alternating runs of 40 or 60 slots. Every slot was on time.

| Version | Cores | Decision p50, ms |
|---|---|---|
| Before | 1.69, 1.57, 1.76 | 98.4, 96.5, 100.4 |
| Always in the background | 2.09, 2.00, 2.22 | 108.8, 107.2, 113.3 |
| Before | 1.84, 1.75, 1.69, 1.64 | 101.8, 98.9, 98.1, 97.4 |
| **Adaptive, slow from 50 ms** | 1.90, 1.72, 1.77, 1.73 | 102.6, 100.2, 98.8, 98.9 |

Wrong guess: that the hand-over would cost under 0.1 ms. It costs 0.27 ms per controller and slot: two goroutine wake-ups, a runtime timer, and
ordinary system calls, which wake the monitor thread. All of it falls into the spread of the decision, when every process wants a core.
At 1,000 processes on a busy 32-core host it took 8.0 to 8.9 cores against 5.8 to 7.6. The adaptive version adds no wake-up on a healthy disk.
It still measured 3% more CPU time and 1 ms at p50, which is within the spread of the runs but has the same sign in every pair for latency.

The first threshold was 20 ms. At a start of 1,000 processes, 81 operations exceeded it and 3 exceeded 50 ms; none did either during the
160 slots that followed. Each false alarm costs its controller the hand-over for 15 s, so the threshold is 50 ms.

## Evidence

- In the simulator, `slow_disk` now leaves records in the buffer until the next history sync, so kills lose them. 750 campaign runs (300,000 slots) passed.
- The audit at 1,000 processes, with four of its kill steps, passed: 1,679 faults, 312,155 `kept-disk` comparisons. The threshold was 20 ms.
- Five controllers with `--background-writes` on one disk of 200 operations per second lost power together three times. All 545 reported setpoints came back on each. No write stalled in that run.
- Four deliberate defects checked the store's tests. A read that did not repeat after a concurrent flush survived at first; two tests now fail on it.

What is given up: a controller killed during a write that has stalled for over 20 ms can answer `pending` for a slot that it reported, until
it has fetched the slot again. Before, it would not have reported that slot, or any other. The audit would flag that case; its check is unchanged.
