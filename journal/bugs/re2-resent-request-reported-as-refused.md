# RE2: a resent or proxied command was reported as without effect, although it acted

- **Found by** model testers of the clients and of the pages.
- **Symptom:** nginx or Chromium resent a request after a reset. The copy got 409, so `order`, `config apply`, `maintenance on` and the fleet page reported a failure while the original acted. A proxy's 503 with a JSON body passed for the controller's refusal.
- **Cause:** a request had no identity, and a reply had no origin.
- **Fix:** three rules turn such a refusal into an unknown outcome.

| The copy reaches | Rule |
|---|---|
| The same process | The clients send `Gridpact-Request-Id`. The refusal becomes 504 if another copy is running, or has run |
| Another process, or only the proxy answers | Each reply has `Gridpact-Instance`. The clients trust 409 and 503 only from the process of their previous reply |
| Any controller, from a client with only `Gridpact-Command-Slot` | The engine knows the last 32 applied commands. The failure of an equal one with the same slot is 504 |

- **Tests:** `TestRefusalIsFinalOnlyIfNoOtherCopyOfTheRequestHasRun`, `TestOnlyTheControllersOwnRefusalIsADefiniteFailure`, `TestFailureOfACopyOfACommandNamesTheRepetition`; in repro/commands, resent_command_reported_as_refused.py, resent_site_request_reported_as_refused.py and proxy_json_503_reported_as_refused.py.

Replaying the original's reply would give 200 in more cases, but needs a store of replies, and a wait for an original whose client has gone.
Cost: a client's first refusal after a restart of its controller counts as unknown, and so do refusals behind a load balancer that alternates controllers.
What remains: a controller that has missed the original's slots cannot know of it. A client that ignores `Gridpact-Instance`, or whose first request is the write, then takes that controller's refusal as final.
