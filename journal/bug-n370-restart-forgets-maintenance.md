# N370: a restart of all other sites forgets that a stopped site is in maintenance (open)

- **Found by** a model tester of the clients, on real processes. It is what is left of R12.
- **Symptom:** a site with a hold enters maintenance and is switched off, and all others restart together. `in_maintenance` is then empty, and `status` calls the site down or cut off. Its hold and the output stay.
- **Cause,** from the code: the status takes the list from the roster's defects, which no running controller has after that restart.
- **No fix was attempted.**
- **Test:** `maintenance_owner_called_down` in repro/clients is expected to fail.
