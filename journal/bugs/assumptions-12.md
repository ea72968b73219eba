# assumptions-12: a rule that archives through Intelligent-Tiering passed every check

- **Found by:** a model tester of the assumptions about S3.
- **Symptom:** `doctor` said that no rule endangers the volume.
- **Cause:** Nothing read the tiering configurations.
- **Fix:** A transition to `INTELLIGENT_TIERING` counts as archiving where an enabled configuration overlaps it.
- **Tests:** `TestTransitionToAnArchiveTierEndangersTheVolume`; `intelligent_tiering_rule_passes.py`. Not run on Amazon S3.
- **Cost and limits:** With such a rule, the policies need `s3:GetIntelligentTieringConfiguration`. Without it, `doctor` only warns. The packaged policies omit it, because MinIO rejects a policy with that action.
