# An S3 delete that got 500 removed another key pair's later object

- **Found by** a model that tested the connectors under faults.
- **Symptom:** a paused voter applied the delete after the other key pair's PutObject had got 200.
- **Cause:** each key pair has a client, and a client settled only its own requests.
- **Fix:** before a mutation, the endpoint settles those of every key pair in that volume, each with its own key.
- **Cost:** a write can wait for the abort of another key pair's request.
- **Tests:** `mutation_waits_for_the_unsettled_request_of_a_related_client`.
