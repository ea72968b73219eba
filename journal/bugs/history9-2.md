# history9-2: a handover or a standby's restart replaced the intact copy of a save

- **Found by:** a model tester of recorded histories with damage.
- **Showed as:** A save with one damaged byte at one member was lost after documented maintenance.
- **Cause:** A session copied the primary's journal without verifying it.
- **Fix:** That of [journal-37](journal-37.md#second-fix-no-handover).
- **Cost:** Given there.
- **Tests:** `pairs/handover_replaces_intact_journal.py`, which the tester saw fail, also with `--restart-standby`.
