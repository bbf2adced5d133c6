# An asynchronous write once got `ESTALE` without a conflict (cause not confirmed)

- **Found by** a model that repeated [an expected failure](../page-cache.md): 1 of about 10 runs. 620 runs with debug output did not repeat it,
  and 1,245 appends of 24 parts kept their order.
- **Cause,** from reading: a part that overtakes its predecessor makes that one look like a write over unseen bytes. [The barrier](../page-cache.md) takes a sleeping session
  thread for idle outside a request's first step, but the thread could sleep before that step, for the poller's lock or the allocator's. With `O_APPEND` the parts would be swapped.
- **Fix:** The step now includes that lock and the copy of the data.
- **Not fixed:** The barrier does not know a session thread before its first request.
- **Cost:** None known; not measured.
- **Test:** none. The expected failure checks the write's result, which was right in 83 runs after the fix.
