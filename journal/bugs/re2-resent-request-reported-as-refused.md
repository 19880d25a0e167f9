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

## The limit

A client that ignores `Gridpact-Instance`, or whose first request is the write, takes another controller's refusal as final. Let controller B refuse a command for any reason, with any headers.

- **Run 1:** the proxy has sent the command to controller A, where it acts, and then resends it to B. The datagrams that would tell B of it arrive after B's reply.
- **Run 2:** the proxy has sent the command only to B.

A proxy does not mark a resent request, so B has the same bytes, state and datagrams in both. The API requires the refusal in run 2, such as 503 from a disarmed controller, and so B gives it in run 1.
For maintenance or an inhibit, no delay is needed: those act only at A. The only reply that is true in both is 504 for every write that fails, after which no client could tell that nothing has changed.
Only the client can separate the runs, by the process that has answered. Where B has seen the original, it already replies with 504.

## The first request of a client

A model-labelled review found that the two runs do not cover the project's own client. `gridpact propose`, `maintenance` and `inhibit` send their write as the first request, and trusted any controller's refusal of it.
Through nginx, a proposal shed 60,000 kW and was reported as refused with 503, in 5 of 5 runs on real processes (repro/commands/resent_first_write_reported_as_refused.py).

**Fix:** the reply to a request with an ID has `Gridpact-Connection`, the two addresses of the connection at the controller. A client without an earlier reply trusts 409 and 503 only if these are those of its own connection, which no proxy can have resent.
A read before the write would also separate the runs. It was not chosen, because it delays each proposal of the CLI by a round trip, and a balancer can send the read and the copy to B, and the original to A.

**Cost:** behind a proxy, a tunnel or an address translation, a 409 or 503 for a client's first request counts as unknown. It keeps its reason.

**Tests:** that script, and `TestRefusalOfFirstWriteIsFinalOnlyOnDirectConnection`.

## A later request behind a balancer

The same review found that a balancer can send a client's read and the resent copy of its write to B, and the original to A. The client trusted B's refusal, because B had sent its previous reply.

**Fix:** the write names that process in `Gridpact-Instance`, and any other process replies with 412 without executing it. So B's refusal covers every copy.
After a 412, the Go client and the fleet page resend the write with the same ID and without the name, and take a 409 or 503 as an unknown outcome.

**Not chosen:** trusting refusals only on a direct connection, which makes each refusal behind any proxy unknown, and which a page cannot check.
Failing on 412, which would refuse every command behind a balancer that alternates controllers.

**Cost,** derived: one more round trip for a write that reaches another process than the previous request, as after a restart. A controller of an earlier release ignores the name.

**Tests:** `TestWriteActsOnlyAtTheProcessWhoseRefusalIsFinal`, in which the original got 200 without the fix, and `TestWriteAfterReplyOfAnotherProcessActsButItsRefusalIsNotFinal`.

## N1120: a refusal with another status

A model tester of the clients sent `gridpact inhibit off --feeder` through nginx. The site executed it, the connection was reset, and the backup controller replied with 404. The CLI reported that as final in 3 of 3 runs on real processes.

**Cause:** the clients checked the origin only of 409 and 503. A 400, 403 or 404 can also depend on the controller.

**Fix:** the Go client checks each 4xx reply that names a process, or follows a 412. The fleet page checks each but 401.

**Cost:** an invalid write also counts as unknown if it is the first request through a proxy, or follows a restart. It keeps its status and reason.

**What remains, by reading:** a reply that precedes the authentication, such as 401, names no process, so the Go client takes it as final. It is wrong only if the backup refuses a token or a host name that the first controller accepts.

**Tests:** the cases of N1120 in `TestOnlyTheControllersOwnRefusalIsADefiniteFailure`, and repro/commands/resent_inhibit_reported_as_not_found.py.
