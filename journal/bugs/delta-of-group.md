# delta-of-group: a sequencer logs `a delta gives hash …: corrupt record`

- **Found by:** A model reviewer, in six runs with repeated edits and `.bak` renames at three offices. `load --edits --styles backup` reproduced it in 3 of 837 saves.
- **Symptom:** The sequencer returned the commit, and the gateway sent it again whole. That cost a round trip; the hash kept the wrong object out of the bucket.
- **Cause:** The first put of a group embeds the entry objects of the others after its content. A delta restores only the content. The delta of a copy checked for that, and the delta of an edit did not.
- **Fix:** Neither encodes an object whose payload has more than its content. The same load then logged nothing in 4,174 saves. A gateway also logs a pushed delta that it cannot decode, which it used to drop silently.
  Putting the embedded objects into the delta would save their bytes too, but older sequencers would refuse it, and under 1% of the saves have any.
- **Test:** `TestObjectWithEmbeddedPutHasNoDelta` and `TestEditThatEmbedsAPutIsNotReturnedByTheSequencer`. The load and the history check with edits fail on any such line.
