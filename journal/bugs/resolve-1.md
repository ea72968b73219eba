# resolve-1: a resolution takes an unrelated file for the original

- **Found by:** A model tester of the resolutions. 9e351ba has it too.
- **Symptom:** A conflict's original is renamed or deleted, and its name is reused. Keep copy replaces the unrelated file, and Keep original can leave neither content on the share. History keeps all three.
- **Cause:** `findOriginal` takes any live file at the name, because a racing create is another document too.
- **Tried:** 1ef121fd asked for `--original-id` if the file was another document and newer than the conflict. That also refused an ordinary resolution of racing creates (other-4), so the next commit undid it.
- **Likely fix:** Record the winner's document ID in the copy.
- **Test:** `resolution/keep_copy_overwrites_unrelated_file.py` is an expected failure.
