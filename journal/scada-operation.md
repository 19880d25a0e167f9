# Operation from SCADA

A control room needs commands, a standby, a sequence of events and authentication on IEC 104. The options were compared by argument. The text of IEC 62351-3 was not at hand.

| Question | Chosen | Rejected |
|---|---|---|
| Who gets buffered events | Named groups of masters | Everyone: equipment that follows object 1001 would trip and reclose for each old value |
| When an event is delivered | When a master of the group acknowledges its I frame | When it is sent: a failover loses up to k frames |
| Buffer | One in memory, with a cursor per group; an end of initialization marks a restart | On disk: the record already has the outputs, and a slow disk would delay reports |
| Interrogation behind a backlog | After the events | First: an old event would then replace the current value |
| A master's identity with TLS | Its common name, from a required list | Any certificate of the CA: a utility's CA also signs laptops. The IP address: a standby can take it over |
| Revocation | CRL files, applied to open connections too | At handshakes only: a connection lasts for months |
| An expired CRL | Stays in force | Refusing all masters would cut the control room off in an emergency |
| Order of two masters' commands | The guard for [superseded writes](superseded-writes.md); the select's confirmation is the proof | The slot of arrival alone: the primary's retransmitted release would end the standby's order |

repro/interfaces/iec104_control_room_over_tls.py runs real processes against a master on scapy's codec and OpenSSL. Its state machine is this project's own example; no third-party master has been tried.
