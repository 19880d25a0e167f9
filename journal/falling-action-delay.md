# A fall of the action delay skips slots

A model tester noted that when the action delay falls from 11 to 1, the ten slots before the fall are never applied. So 2.5 s of decided proposals for one slot may never act.
`TestFallOfTheActionDelaySkipsOnlyOutputsThatANewerSlotHasReplaced` reproduces that. The rule stays.

The applied slot derives from the skipped ones. It has their output if the request continues, if later slots are refused, or if a policy delays the fall.
An output is skipped only if its request has ended, and a lower output is decided. Every current request acts earlier than it would without the fall.

| Option | Why not |
|---|---|
| Lower the delay by one in each slot | All those slots are due at one boundary, so as many are skipped |
| Lower it by one in every second slot | Ended requests are shed, as in [N28](bugs/n28-ended-request-sheds-after-stall.md), and current ones wait up to 2.25 s longer |
| Apply the highest skipped output for one slot | Breakers open and close for a request that has ended, and controllers that lack a skipped slot differ from the others |
