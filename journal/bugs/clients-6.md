# clients-6: a tag publishes an empty version of a file being replaced

- **Found by:** a model tester of the area `clients`.
- **Symptom:** After delete, create and a tag, other offices got 0 bytes, and the deleted version did not return after a disconnect.
- **Cause:** Only the trigger of a close held back the draft with the tag.
- **Fix:** That draft is hidden from every trigger until the data is flushed or closed.
- **Tests:** `TestTagDoesNotPublishFileBeingRecreated`, and `test/regression/run.py clients-6`.
- **Costs and limits:** The tag can appear after the client's later changes.
