# BR12: `fleet --feeders` blocked a site's HTTP API

- **Found by** a model tester of the feeders, on real processes.
- **Symptom:** at 24 sites with 250 feeders each, a proposal acted after 2.6 to 2.8 s.
- **Cause:** the handler waited for other sites while it held the default lane.
- **Fix:** it runs in the read lane, and leaves that while it waits. The same proposal now acts after 0.2 to 0.4 s (measured).
- **Test:** `fleet_feeders_blocks_http_api` in repro/feeders.
- **Cost:** none known.
