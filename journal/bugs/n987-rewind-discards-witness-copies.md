# N987: a rewind discarded the witnesses' stored copies

- **Found by** a model tester, on real processes. A site with 3,600 kW off stayed down after a rewind. 14,400 kW were off for an order of 10,800, and nothing was stranded after the release.
- **Cause:** a witness skipped a stored copy whose version followed the current slot, because it would have outranked the site's next reports.
- **Fix:** the witness divides such a version by 256 until it no longer follows the slot. [N1040](n1040-rewind-drops-a-missed-release.md) and [N1044](n1044-late-witness-outranks-its-site.md) have completed this.
- **Option:** the current slot as the version would differ between witnesses, and one that starts late would outrank the site's newer reports.
- **Limit:** a witness that was down for the whole time of the wrong clocks can have an older copy with a higher version.
  Before its first decision, a witness still does not give a rewound copy to a site with an empty disk.
- **Cost (derived):** a few divisions for each stored copy at a start, and no message or format. A kept copy counts as shed or stranded until its site reports, even if a crew has closed the breakers meanwhile.
- **Tests:** `TestRewoundWitnessKeepsItsCopyUntilTheNextReportOfTheSite`; repro/rewind/rewind_discards_witness_copies.py.
