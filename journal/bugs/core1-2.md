# core1-2: a dead gateway's group of puts was never completed

- **Found by:** a model tester of the feed.
- **Symptom:** At 25 Mbit/s, another office neither saw the stored file nor stored its own save of it, and downloaded the same object without end.
- **Cause:** Each of the group's 13 intents had a task that downloaded the whole object and made every put, within a fixed 10 s.
- **Fix:** The tasks share one attempt, whose timeout grows with the group's size.
- **Tests:** `TestResolverReadsAGroupOnce`; `embedded_puts_never_resolve.py`.
