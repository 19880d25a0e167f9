# N63: a site with a failed disk was reported as not running

- **Found by** a model tester of the operator's tools.
- **How it showed:** a site's writes failed for 50 s until its restart. It showed a valid output, but the event report called its share untaken.
- **Cause:** a crash is dated at the last stored entry, and the report trusted that after 35 s. A disk that takes no write looks the same.
- **Fix:** after a crash, only the marks decide. A site that they count out is stopped and untaken. One that they include is unknown and unconfirmed. `record --at` names both causes.
- **Tests:** `TestCrashCountsOnlyIfTheMarksCountTheSiteOut`; `repro/reports/record_calls_running_site_crashed.py`.
- **Cost:** without any mark in the report's range, a crashed site's share is unconfirmed instead of untaken.
- **Left:** the site's own export says `crashed`, because it has stored nothing else.
