# N804: a removed site without an output never showed the release

- **Found by** a model tester of the fix for OU8, on real processes.
- **Symptom:** the site had missed an epoch, which it may not fetch after its removal, or its directory was a copy or empty. It then showed no output, so its equipment kept the load for good.
- **Cause:** a removed site asked its former peers only while its output was positive, and no output counted as 0 kW.
- **Fix:** it also asks without an output, and then adopts 0 kW.
- **Not chosen:** adopting each fall below the outdated stored output. That output can be of an earlier event, so the fall can be a rise for the equipment. An empty disk has none.
- **Tests:** in repro/configuration, removed_site_loses_output_at_restart.py, removed_site_with_copied_directory_keeps_load.py and removed_site_with_empty_directory_keeps_load.py.
- **Cost:** such a site's equipment keeps its whole load until the event ends. The site sends one request in 2 s until then.
