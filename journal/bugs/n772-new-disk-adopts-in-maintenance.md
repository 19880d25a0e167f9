# N772: a site in maintenance adopted an output after it got a new disk

- **Found by** a model tester of the core, on real processes.
- **Symptom:** the site started while no decision reached it, and its equipment under work went from 0 to 70,000 kW.
- **Cause:** a new or restored disk learns its maintenance from a roster, but an adoption needs none.
- **Fix:** a controller without an output adopts one only if its own or the peer's roster, of that slot or a later one, shows it in service.
- **Tests:** `TestSiteInMaintenanceAdoptsNoOutputWithAnEmptyDisk`, repro/maintenance/maintenance_site_adopts_output.py.
- **Not chosen:** a check at the sender alone. A peer that has only adopted the output can have an older roster, or none.
- **Cost:** a site without an output no longer adopts from such a peer, and waits for one with a current roster.
