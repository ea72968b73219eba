# history10-7: of two writes to one stream that race a delete, one ended in no file

- **Found by:** a model tester of recorded histories. Release df049876 has it too.
- **Showed as:** In an outage of three offices, two wrote `plan.dwg:notes` and the third deleted the file. When all returned at once, 29 to 47 of 60 files had only `plan (conflict site01).dwg`, with the stream of site02.
- **Cause:** The earlier write got a conflict copy. The site that deleted the file then transferred the later write to that copy. If it had been rebased on the earlier write, that counted as the base, and was replaced without a copy.
- **Fix:** A transfer never replaces a user's stream in a conflict copy with another data ID. The write gets its own copy (`planStreamTransfer`).
- **Cost:** One more copy, if a rewrite of a stream races both a removal and an edit of the data that has become a copy.
- **Test:** `TestTwoStreamWritesThatRaceADeleteAreBothKept`, in which 20 of 120 seeds failed without the fix. The tester's script passes too.
