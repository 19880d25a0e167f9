# N190: after a second rewind, a stale site's state wins

- **Found by** a model tester of the operator's tools.
- **Symptom:** a first rewind left the clocks 1 h ahead, so a second followed. One site had been down since before a confirmed order and hold, and got both rewinds at once. The cluster then showed a valid 0 kW instead of 70,000 kW.
- **Cause:** a rewind ranks the states that it moves by their slots. The current ones had already moved back by 7 h, and the stale one had not.
- **Fix:** the rank is the slot plus the distance of the state's earlier rewinds. There is no cost.
- **Tests:** `TestStateFromBetweenTwoRewindsRanksAboveAnOlderOneThatMissedTheFirst`; repro/rewind/second_rewind_prefers_stale_site.py.
