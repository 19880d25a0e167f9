# X2: a removed token worked on the old port

- **Found by** a model tester of the clients.
- **Symptom:** for 10 s after a change of the port, a token that SIGHUP had removed still released all holds through the old port.
- **Cause:** a move started a second server, with its own credentials, write guard and event buffer. Only the newest was reloaded.
- **Fix:** there is one server, whose listener replaces its socket (`Listener.BindAddress`). Open connections stay, so the reply to the change is still delivered.
- **Tests:** `TestAPIFollowsItsPortAndKeepsOneSetOfTokens`; repro/interfaces/removed_token_works_on_old_port.py.

Sharing only the credentials would have left two write guards, so a delayed write on the old port could replace a newer one. Cost: the old port refuses new connections at once, not after 10 s.
