# pairs-3: the end of a split discarded blocks, pins and cut-off saves

- **Found by** the model tester of pairs.
- **Cause:** That of [pairs-1](pairs-1.md).
- **Fix:** The same merge. Pins and unpins are dated in table `q`, and the later wins. Cut-off saves cross the link with their content, which also works at format 1.
- **Test:** `TestStateOfTheIsolatedMemberOutlastsTheSplit` and `TestPinsOfBothMembersAreMerged`.
- **Cost:** The office stays unprotected while the primary's journal has no room for a cut-off save.
