# One site keeps a rise that two had confirmed (N506)

The floor had one count: the lowest `confirmation_count` since it was 0. After a change from 1 to 2 during a hold of 1,000 kW, one site alone kept a later rise to 80,000 kW shed.
The specification had the same rule, so neither the search nor the campaigns could find it.

| Option | Verdict |
|---|---|
| A rise takes the new count for the whole floor | The end of that rise would also end the confirmed hold of 1,000 kW |
| Only the sites that held before the change keep the earlier floor | Needs a fourth table of bounds, and breaks the documented rule that another site's hold can take the place of one that ends |
| **One floor per count** | Chosen. It takes bytes only while two of them differ |

So the remaining site keeps 1,000 kW shed, as in 1fb2fd03. The specification has the same floors, and the search space `new_count` finds the old rule with three events.
