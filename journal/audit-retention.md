# Keeping the audit log for 90 days

The log kept 16 MiB of each kind. A source that changes its value every 10 s fills that in 9 days, and a utility must answer for 90.

| Option | Result |
|---|---|
| Age alone | A source that changes in every slot writes 69 MB a day, or 6 GB in 90 (computed at 200 bytes per entry). A full disk ends voting. A clock that jumps ahead erases the log |
| Compressed segments | A new format, and still no bound. Not built |
| **90 days, within 16 to 256 MiB** | Chosen. The floor survives a wrong clock. The cap is reached at one change per 6 s for all 90 days, and then logs a warning |

Commands have their own files, so only 1.3 million commands could displace one.
