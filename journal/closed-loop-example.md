# The grid model of the closed-loop example

The first example replays a recorded frequency, which does not react. So nothing showed that a delay of one or two slots is short enough to stop a decline.

| Option | For | Against |
|---|---|---|
| ANDES 1.10 | A network, governors, and published cases | It is GPL-licensed, and exchanging values in each step needs a script that imports it. CI would need a conda environment. It was installed, but not run |
| **One swing equation** | 50 lines with a closed-form check. The controllers see only a frequency anyway | Made-up parameters, and no voltages or line flows |

The model runs in real time, because slots cannot be sped up: at ten times the speed, the controllers' delay would count tenfold.

With shares, the trip was 120 MW, and the frequency turned just below the third stage. Whole feeders shed up to 12 MW more than a stage asks for, and with only 1 MW more
the model never reached that stage, and stayed near 49 Hz until the standby generator started. The excess depends on the date, so the test would have too. The trip is now 132 MW.
