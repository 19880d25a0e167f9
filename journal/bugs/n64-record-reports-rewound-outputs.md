# N64: the event report mixed in outputs from before a rewind

- **Found by** a model tester of the operator's tools.
- **How it showed:** in an event of 35,000 kW, each site had taken its share of 70,000 kW, which the cluster had shed at the same time of its wrong clocks.
- **Cause:** spans overlapped. Lookups by time took the later one, but the search for a site's highest output and the CSV of intervals took all.
- **Fix:** `ListOutputSpans` cuts each span out of the earlier ones, so no reader sees an overlap.
- **Tests:** `TestSpansFromAfterARewindReplaceThoseOfTheWrongClocks`; `repro/reports/record_reports_rewound_outputs.py`.
- **Cost:** once the cluster has run through that time again, no export shows the replaced outputs. They stay in the journal.
