# 10,000 real processes on several machines

## Question

At 1fb2fd03, 10,000 processes on 25 machines of 8 cores collapsed: no slot was on time, and a controller took 15 ms of CPU per second and 83 MB.
The simulator's CPU model attributes that to every controller rebuilding its tree on each roster change, and trees are now patched instead.
One host carries at most 3,000 processes, so it cannot show whether 10,000 now stay live, or what each of them takes.

They do not stay live. The next question is where their CPU time goes during the collapse, which takes a profile of a whole machine.
