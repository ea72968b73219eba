# handles4-14: a rename lets a resumed copy join two versions

- **Found by:** a tester (a model), in a fix of [handles4-2](handles4-2.md) that was never released.
- **Showed as:** the renamed file had the old start and the new end, with no error.
- **Cause:** any later version ended the comparison with the cut-off save.
- **Fix:** the cut-off save records the data ID that it was to replace, and is compared with that data or with a renamed version.
- **Cost:** one field in that record. A rerun that renames its new header, and then appends the bytes of the cut-off save, is refused.
- **Test:** `interrupted_saves/rename_lets_resumed_copy_mix.py`, which the tester saw failing.
