# Gateway CPUs

## Problem

A substation gateway is 10 to 40 times slower than a server core. The simulator showed two cliffs at a factor of 20:

- A site decoded a new configuration on its event loop. That blocked it for 350 ms at 2,500 sites, which ends its lease.
- The schedule knew only the links. With 100 Mbit/s and a budget of 1,024, it gave one site 600 datagrams in a slot, and 1,000 sites shed in 495 ms instead of 194.
