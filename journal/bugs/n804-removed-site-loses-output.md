# N804: a removed site without an output never shows the release (open)

- **Found by** a model tester of the fix for OU8, on real processes.
- **Symptom:** the site has missed an epoch, and may not fetch it after its removal. At its next start it shows no output, so its equipment keeps the load for good.
- **Cause:** `MayLackEpochOf` discards the stored output, and a removed site asks its former peers only while its output is positive.
- **Fix to try:** ask and adopt by the outdated stored output too.
- **Test:** repro/configuration/removed_site_loses_output_at_restart.py, an expected failure.
