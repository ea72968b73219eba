# operator6-7: in a moved bucket, a restore gives the bytes of another import (open)

- **Found by:** a model tester of the operator's tools.
- **Symptom:** Two multipart objects of equal size were imported at one key before the move, and a third after it. A restore to the first succeeds, with the bytes of the second.
- **Cause:** `findCopiedID` knows only the last import of a key. Once that is newer than the copy, the copied version stands in for any earlier one.
- **Test:** `operator6/restore_after_move_gives_other_import.py`, an expected failure.
