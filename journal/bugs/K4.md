# K4: a moved file was taken for a backup

- **Found by:** The simulation, seeds 100773042 and 730071922.
- **Symptom:** A delete removed another office's unread file within 30 s, with no copy.
- **Cause:** In both seeds a user had moved `draft.dwg` to an unrelated name and saved a new draft, which the deleter had read. That counted as a backup under any name.
- **Fix:** A colleague's backup must contain the stem of its source.
- **Test:** "a file that a user moved to an unrelated name is no backup of its successor" in `test/scenarios/testdata/kept_evidence.txt`.
- **Regression:** turns that keep `planOld.dwg` as their backup then got copies (edits1-7). Any name counts while the deleter has a temporary file beside the source.
