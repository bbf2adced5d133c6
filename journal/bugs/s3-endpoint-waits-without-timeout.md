# The S3 endpoint had three waits without a bound

- **Found by** two models, which tested the clients and followed leads.

| symptom | cause | fix | test |
|---|---|---|---|
| 512 unread downloads blocked the endpoint for good. | Writing a response had no timeout, and keep-alive probes succeed. | `TCP_USER_TIMEOUT`, which also covers a closed receive window: 15 minutes. A waiting client takes the slot of one that has stalled for 60 s. | `response_that_the_client_does_not_read_times_out` |
| 32 uploads to a volume without a quorum delayed 5 bytes to another volume by 16 s, and failed after up to 3 timeouts. | They took the shared window before the index had answered, and the wait for it had no timeout. | An upload that waits for its index gets no part of the window's second half. The wait ends after a timeout in which no holder receives a byte. | `test_uploads_without_a_quorum_do_not_wait_for_each_other` |
| On 10 Mbit/s, s3fs repeated an upload of 60 MiB for ever. | The body was taken at once, and the client's read timeout of 15 s then discarded the upload. | botocore gets `100 Continue` every 5 s until the response. | `test_botocore_gets_interim_responses_while_its_upload_waits` |

- **Rejected, by reasoning:** a smaller window on a slow link. The socket buffers and two chunks alone hold over 15 s of 10 Mbit/s, for each concurrent part.
- **Regression, fixed:** 60 s for every connection reset steady readers at 30 kB/s or less, because Linux reopens a window only after a sixteenth of the buffer is read. See [that entry](slow-s3-reader-is-reset.md).
- **Remains:** other SDKs get no interim responses, because Go before 1.24 fails at the sixth. Their read timeout must cover 64 MiB on the uplink.
- **Cost:** a client that pauses a download beyond that timeout loses its connection. With a busy window, an upload's first chunk waits for its blob ID.
