# `put` missed a killed producer that logs into a pipe

- **Found by** a model that tested [the fix for grouped stages](grouped-stages-hide-killed-producer.md), which caused it.
- **Symptom:** `dump 2> >(logger) | heronfs put - PATH` stored the partial output of a killed `dump`.
- **Cause:** the search followed the input of `logger`. `dump` writes that pipe as its standard error, which removed it from the producers.
- **Fix:** a process that one search has found stays a producer in that search.
- **Cost:** none known.
- **Test:** `test_put_refuses_the_output_of_a_killed_producer_that_logs_into_a_pipe` failed before.
