# resolve-1: a resolution takes an unrelated file for the original

- **Found by:** A model tester of the resolutions. 9e351ba has it too.
- **Symptom:** A conflict's original is renamed or deleted, and its name is reused. Keep copy replaces the unrelated file, and Keep original can leave neither content on the share. History keeps all three.
- **Cause:** `findOriginal` takes any live file at the name, because a racing create is another document too.
- **Tried:** 1ef121fd asked for `--original-id` if the file was another document and newer than the conflict. That also refused an ordinary resolution of racing creates (other-4), so the next commit undid it.
- **Fix:** A copy records the document that kept the name. A resolution follows that document, and refuses to choose against any other file.
- **Wrong guess:** That every path passes the winner to `stageConflictCopy`. For racing creates it passes nil, so that the winner's ACL does not restrict the copy. That is also why the first attempt saw no time of the conflict.
- **Cost:** A copy from before format version 4 has no record. If it comes from racing creates and the winner was stored after it, only Keep both works.
- **Tests:** `TestResolutionDoesNotTakeAnUnrelatedFileForTheOriginal`, and `resolution/keep_copy_overwrites_unrelated_file.py`, which failed before.
