# late3-4: a damaged save at a pair's primary delays its client's later saves

- **Found by:** a model tester. The fix of [late3-1](late3-1.md) caused it.
- **Showed as:** they appear after 60 s instead of 2 s.
- **Cause:** the handover waits for every other pending name, also those that wait for the damaged save.
- **What remains:** no fix was tried. The handover stays, since without it the damaged save is lost ([journal-37](journal-37.md)).
- **Test:** `pairs/damaged_save_blocks_later_saves.py`, an expected failure.
