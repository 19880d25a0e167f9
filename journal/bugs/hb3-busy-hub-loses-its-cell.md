# HB3: a hub on a busy host is judged slow

In 3 of about 12 runs of `repro/edge/operations_behind_nat.py`, on a busy host, a hub reported "its link takes 100µs longer per datagram than declared".
The links were veth pairs, declared as 50,000 kbit/s. The hub became weak, and so lost its cell to the standby hub. No site was fenced.

**Not traced.** At that rate a datagram takes microseconds, so the host's time per datagram probably counts as the link's.

**No test:** it depends on the load of a real host.
