# The grid model of the closed-loop example

The first example replays a recorded frequency, which does not react. So nothing showed that a delay of one or two slots is short enough to stop a decline.

| Option | For | Against |
|---|---|---|
| ANDES 1.10 | A network, governors, and published cases | It is GPL-licensed, and exchanging values in each step needs a script that imports it. CI would need a conda environment. It was installed, but not run |
| **One swing equation** | 50 lines with a closed-form check. The controllers see only a frequency anyway | Made-up parameters, and no voltages or line flows |

The model runs in real time, because slots cannot be sped up: at ten times the speed, the controllers' delay would count tenfold.
In three runs the lowest frequency was 48.89 Hz each time. That is just below the third stage, so the time of that stage varies from 8.0 to 8.8 s with the phase of the slots.
