# N742: `absent_hold_timeout_ms` ended the hold of a site in maintenance

- **Found by** a model tester of the core.
- **Symptom:** a relay kept asking for 70,000 kW, and its site entered maintenance. After the timeout the output fell to a valid 0 kW, although the manual says that such holds stand.
- **Cause:** a site in maintenance refuses rewrites and is in no census, so it looked like a failed one.
- **Fix:** a bound at a site in maintenance restarts the timeout, like a request of a running site.
- **Test:** repro/maintenance/absent_timeout_ends_hold_in_maintenance.py.

Sparing only that site from the release was the alternative. But a site infers from a partial release that it missed that its holds have ended, and the operator's
`release --absent` must still end them.

**Cost,** derived from the fix: the holds of failed sites also stay until that maintenance ends, or an operator releases them.
