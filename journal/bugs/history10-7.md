# history10-7: of two writes to one stream that race a delete, one can end in no file

- **Found by:** a model tester of recorded histories. Release df049876 has it too.
- **Showed as:** In an outage of three offices, two wrote `plan.dwg:notes` and the third deleted the file. When all returned at once, 29 to 47 of 60 files had only `plan (conflict site01).dwg`, with the stream of site02.
- **Cause:** Not traced. The second write is merged into the first one's conflict copy, and the copy of that copy, which a return in turn leaves, is missing.
- **No test:** It needs uploads that overlap, so a stall lets a script pass. None of the six orders of returning in turn shows it.
