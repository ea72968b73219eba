# K41: refusals outlast the shortage of memory

- **Found by:** a model's review of the journal. It was not reproduced on real processes, which needs over 1 GiB of live heap.
- **Symptom:** After memory was freed, the heaviest users could be refused for two more minutes.
- **Cause:** The measure is that of the last collection, and an idle process collects only that often.
- **Fix:** A refusal starts a collection if the last is over 5 s old.
- **Tests:** `TestRefusalsEndSoonAfterMemoryIsFreed`.
- **Costs and limits:** One collection every 5 s while someone is refused.
