# N44: a site never learned that its mistyped address was corrected

- **Found by** a model tester of the changes, on real processes (`configuration/corrected_address_never_followed`).
- **How it showed:** a change gave a site a mistyped address, and its old IP address was then removed. After the correction, it stayed fenced in the old epoch.
- **Cause:** `Transport.SetAddresses` returned when it could not bind the configured address, before the step of S14 that opens the wildcard address.
- **Fix:** it also listens on the wildcard address after `EADDRNOTAVAIL`. It sends from there only once the previous socket has lost its address too:
  the kernel could choose a source address that no epoch names, and peers would not reply to it.
- **Tests:** `TestTransportUsesEveryAddressWhileItsOwnCannotBeBound`, `TestTransportKeepsItsSenderWhileItsAddressCannotBeBound`.
- **Cost:** the UDP port is open on all of the host's addresses until the address is corrected. A start with an address that the host lacks still fails with an error.
