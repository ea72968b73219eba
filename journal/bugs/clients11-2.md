# clients11-2: a rename and a stream write let a resumed copy join two versions

- **Found by:** a tester (a model), in the fix of [handles4-14](handles4-14.md). df049876 has it too.
- **Showed as:** the renamed file has the old start and the new end, with no error.
- **Cause:** `findResumableSave` needs the overwritten data ID or `MovedFrom`. After the write of a named stream, a renamed file has neither.
- **Fix:** Any version that has taken its data from an earlier one is compared too.
- **Cost:** After a later save and a change of a stream or the metadata, an append that repeats the cut-off save's bytes fails too.
- **Tests:** `interrupted_saves/rename_and_stream_let_resumed_copy_mix.py` and `TestResumedCopyIsRefusedAfterRenameAndStreamWrite` failed before.
