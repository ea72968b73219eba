# late3-4: a damaged save at a pair's primary delays its client's later saves

- **Found by:** a model tester. The fix of [late3-1](late3-1.md) caused it.
- **Showed as:** they appear after 60 s instead of 2 s.
- **Cause:** the handover waits for every other pending name, also those that wait for the damaged save.
- **Fix:** the primary [reads the damaged blocks from its peer](journal-37.md#second-fix-no-handover), so nothing waits. The cost is given there.
- **Test:** `pairs/damaged_save_blocks_later_saves.py`, which failed before.
