# clients4-4: a save with a stream gets two copies (open)

- **Found by:** a model tester of the area `clients4`. It is the cost of [clients3-4](clients3-4.md), which lost the stream.
- **Symptom:** Alice has the data and a stream open, and Bob's save of both arrives. If she closes the data first, a needless second copy has her data and his stream.
- **Cause:** `mergeWithShown` does not know that the copy for the data already holds that stream. Skipping the second copy is unsafe: the first is identified by its data alone, so it is retired if another office has copied that data without the stream.
- **Test:** `test/regression/run.py clients4-4`, an expected failure.
- **Tried:** Copying the colleague's version as a stream conflict at the close of the data, while that stream has unflushed writes. The check of the data then added its own copy, so there were still two. That one cannot be left out, because the save is stored after it and takes its access limits from it.
