# SE7: refused commands and changes, and offline changes, were no security events

- **Found by** model testers of the field interfaces, the clients and the operator's tools.
- **Symptom:** an IEC 104 release or a `PUT /v1/configuration` at a site outside `command_sites` left no security event and no audit entry. No site logged the epoch of an offline change.
- **Cause:** only the node recorded commands, and the servers refused these before they reached it. An offline epoch comes into force without an event of the engine.
- **Fix:** each server has one path for its refusals, which logs a security event. An operator's refused command and a refused change are also audited. A start logs each offline epoch that begins after its last output.
- **Found by reading:** a token was checked before the request's waits. It is now checked again after them. TCP health checks of the TLS port used up the rate limit of refused certificates, and are no longer logged. The deactivation of an object that was not selected was confirmed.
- **Found by a model tester of this fix:** writes that were refused before their handler were still no events, such as an unknown object address, a wrong method or a large body (repro/security/refused_write_is_no_security_event.py).
- **Tests:** `TestEachRefusedWriteIsASecurityEventAndChangesNothing`, `TestRefusedChangeOfTheConfigurationIsAudited`, `TestTokenThatIsRemovedWhileItsCommandWaitsChangesNothing`, `TestEachRefusedCommandOfAnOperatorIsAudited`; in repro/security, iec104_refused_command_is_no_security_event.py, refused_configuration_is_not_audited.py and offline_change_logs_no_security_event.py.

A client without the permission gets only the rate-limited event, because its requests could otherwise displace audit entries.
A refused dry run is audited only outside `command_sites`: at a command site it is the normal way to check a file.
