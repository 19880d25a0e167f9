# N74: a change came into force with its configuration on one disk

- **Found by** a model tester of the operator's tools.
- **Symptom:** five of six disks were full, and `config apply` succeeded. After a restart of all but the sixth site, which was no acceptor, no slot was decided.
- **Cause:** acknowledgements had one flag for "somebody has synced it". The votes then named an epoch that no running controller had.
- **Fix:** acknowledgements name up to `max_faults`+1 controllers that have synced it, and both the switch and the end of the starting stage need that many. If all have answered and too few have synced, the change is abandoned after 4 s, and the error names the disks.
- **Rejected:** a count among the sums. Statements overlap, and the sums leave out controllers without exact counts, so a change could starve. Counting acceptors alone needs no bound on the list, but refuses more changes.
- **Tests:** `TestChangeNeedsMoreThanMaxFaultsDisks`; repro/disks/change_is_on_one_disk.py.
- **Cost:** during a change only, an acknowledgement has a list of up to `max_faults`+1 IDs, at one or two bytes each.
