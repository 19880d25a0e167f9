# N1181: on slow links, a restarted site is live later than promised (open)

- **Found by:** a model tester of the promises, on real processes. 55b1d67d has it too.
- **Symptom:** with 90 ms, 256 kbit/s and an action delay of 8 slots, a site was live 4.85 to 5.13 s after its start. The bound is 3.75 s.
- **Cause, from the status only:** the site stays unlisted for 2 to 3 s, and then waits for its lease. The bound allows for the link only in the second wait.
- **Not attempted.**
- **Test:** `repro/links/restart_on_slow_links_is_late.py`, an expected failure.
