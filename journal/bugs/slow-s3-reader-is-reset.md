# The S3 endpoint reset a slow reader

- **Found by:** a model that tested [the endpoint's timeouts](s3-endpoint-waits-without-timeout.md).
- **Symptom:** A GetObject whose client read steadily at 10 to 30 kB/s was reset.
- **Cause:** Linux reopens the window only after a sixteenth of the buffer is read, which took longer than the timeout of 60 s.
- **Fix:** An unread response gets 15 minutes. Only when all 512 slots are in use and a client waits, the connection that has been blocked the
  longest is closed, from 60 s on.
- **Failed attempt:** Choosing the timeout at the accept still reset readers beside 128 connections.
- **Remains:** At that limit a slow reader cannot be told from a stalled one, because its kernel sends the same packets.
  An unread response that fits the socket's buffer counts as sent, and the kernel drops it about 5 minutes after the idle connection is closed.
- **Cost:** Up to 512 stalled downloads keep their buffers for 15 minutes, not 128 (reasoned).
- **Test:** `slow_reader_loses_its_slot_only_to_a_waiting_client_and_after_slower_ones`.
  Expected failures: `slow_readers_keep_their_slots_while_a_client_waits` and `test_endpoint_keeps_the_socket_of_an_unread_response`.
