# K3: an edit is left under no name

- **Found by** the simulation, seed 100175017.
- **Cause:** Not the chained put that was first suspected. A user renamed a file away, a colleague's file covered the tombstone, and the user's next file at that name continued the old line of edits. Its conflict copy then made that of the old file seem redundant.
- **Fix:** A rename that is no step of a save ends the user's lines of edits at the old name.
- **Test:** `lines.txt`.
