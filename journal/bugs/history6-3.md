# history6-3: a restored primary served without the saves that its standby had

- **Found by** the model tester of recorded histories.
- **Cause:** The election recognized an old disk only by its session number, which a backup from the recorded session shares.
- **Fix:** A member knows at its start that it is a copy ([history6-2](history6-2.md)). If the record names it as the primary of a standby, or cannot be read, it neither serves nor recovers without its peer or `--force`.
- **Cost:** A primary that was moved to another disk while its standby is off can need `--force`. A block-level image is still not recognized.
- **Tests:** Four rows of `TestDecideAction`, and `pairs/restored_primary_serves_without_standby_saves.py`.
