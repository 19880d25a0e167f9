# N714: a rewind changed the share of a site in maintenance

- **Found by** a model tester of the operator's tools, on real processes.
- **Symptom:** a site kept 10,000 kW in maintenance, and a later epoch gave it no load. After a rewind it showed 0 kW.
- **Cause:** a start infers the output's epoch from its slot, and the rewind moves the output and all later epochs to one slot.
- **Fix:** the rewind stores that epoch in the file `output-epoch`, which counts while the output has that slot.
- **Test:** `rewind_changes_share_in_maintenance` in repro/maintenance.
- **Cost:** one small file for each rewind.

Moving the output one slot further back fails if its own epoch began under the wrong clock too.
