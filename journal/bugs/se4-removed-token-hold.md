# SE4: removing a token let another token end its hold

- **Found by** a model tester of the clients.
- **Symptom:** one of two tokens held 50,000 kW. After its removal and SIGHUP, the other's 0 kW restored the load.
- **Cause:** each reload recomputed the only writer, which took precedence over the client whose proposal stood. Adding the first `propose` token beside an `admin` token did the same.
- **Fix:** a request that stands keeps its source. A client that has become the only one since the start ends no inherited hold, which can be the removed token's.
- **Tests:** `TestReloadGivesNoStandingOrInheritedRequestToAnotherClient`; repro/security/removed_token_hold_ended_by_other_token.py.

Cost: a token with a new name gets 409 until the old name's proposal has expired or is released. A token that keeps its name is not affected.
After a restart with the new token file, the site cannot tell that the token has changed; see journal/source-names.md.
