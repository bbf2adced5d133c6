# About 2% of the long links never settle (open)

- **Found by:** a model that [reviewed the code](../code-review.md).
- **Symptom:** They are searched for in every round.
- **Cause:** See that review.
- **Fix:** None was attempted, and it was not rechecked.
- **Test:** None.
