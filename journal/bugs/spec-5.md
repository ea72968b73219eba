# spec-5: a previewer's close on a Mac publishes a partial save

- **Found by:** a model reviewer of client behavior.
- **Symptom:** Closing any descriptor flushes the shared handle. After 20 s other offices read 327,680 bytes of a save of 8,847,360.
- **Fix:** The timer does not publish the flushed beginning of an overwrite while its device goes on writing. A second flush, or a pause of 20 s, still does. See [the entry](../open-file-executor.md#when-other-offices-see-an-open-file).
- **Test:** `test/regression/run.py spec-5`, and `test/scenarios/testdata/open_files.txt`.
- **Tried and undone:** No pause ended the hold. `open_files/pause_in_flushed_overwrite_publishes_half.py` passed, but a flush that one unflushed write follows then never reached other offices while its file stayed open.
  The scenario `the flushed beginning of an overwrite is stored, but not published while the overwrite goes on` demands that it does.
