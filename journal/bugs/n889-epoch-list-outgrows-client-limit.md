# N889: the list of epochs outgrew the client's limit

- **Found by** a model tester of large feeder tables, on real processes.
- **Symptom:** after 22 updates of a table with 15,000 rows, `record` and `config apply --feeders` failed with "unexpected end of JSON input". Each such apply also took 2 s longer than the one before.
- **Cause:** `/v1/epochs` returned all changes of all epochs in one reply, which the client truncated at 64 MiB without saying so. The check for reversals compared each earlier change with each new one.
- **Fix:** the client asks for pages of about 1 MiB of changes, each with at least one epoch. A reply above the limit gets an error that names it. A feeder's change is compared only with those of the same feeder.
- **Options:** pages for every request would silently give earlier clients a part of the list, and earlier controllers refuse a new query parameter. So a header asks for pages.
- **Tests:** `TestClientListsEpochsThatExceedOneReply`, `TestCheckOfALargeTableFindsItsOneReversalInLinearTime`.
- **Cost,** derived: one request per page. The command still holds all changes in memory.
