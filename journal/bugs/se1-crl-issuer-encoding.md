# SE1: a revoked master kept control if the CRL encoded its issuer's name differently

- **Found by** a model tester of the field interfaces.
- **Symptom:** the CA's name was a UTF8String in its certificate, and a PrintableString in the CRL. The reload succeeded, and the revoked master released an order.
- **Cause:** a CRL was accepted by its signature, but its entries were looked up by the bytes of the issuer's name. For the same reason, an entry with the root's own serial number refused all masters, and one key's entry revoked the certificate of another key of that name.
- **Fix:** signatures link a CA to its CRLs and its certificates (internal/fieldbus/revocations.go). The check continues through the CA file above the verified chain. An indirect CRL is refused, because its entries would be ignored. An entry with the reason removeFromCRL revokes nothing.
- **Tests:** `TestCRLCoversTheCertificatesOfItsSigner`, `TestIndirectCRLIsRefused`; repro/security/crl_issuer_encoding_ignores_revocation.py.

Matching by key alone would have opened a new hole: after a rollover, a CA can list its old certificates in a CRL of its new key. So a key without a CRL takes those of later keys of its name.
Cost, derived: with a CRL file, one signature check for each pair of a chain's certificate and a CA, at each handshake and once a minute.
