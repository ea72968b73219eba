# journal-4: a shared change of the header hides a stale save of repetitive text

- **Found by:** A model that reviewed the journal; a model tester reproduced it.
- **Symptom:** Two saves raised a revision alike, and the stale one undid an inserted or removed row with no copy or notice.
- **Cause:** One hunk joined both changes, and the diff of the stale save placed the row outside it.
- **Fix:** A change counts as held only if no edit that could undo it lies between the anchors around it. A change of equal size in content without repetitions is exempt. Failed attempts: exempting all content without repetitions missed rows of a few bytes, and exempting changes of under 6 bytes missed 25 of 60,000 generated saves. Generated stale saves that count as current fell from 292 of 6,000 to none. Content proves 42% of the generated turns instead of 64%; they are far more repetitive than most documents.
- **Test:** `TestStaleEditOfRepetitiveTextIsNoProof` and `test/regression/run.py journal-4`.
