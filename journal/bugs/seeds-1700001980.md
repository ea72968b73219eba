# seeds-1700001980: a winner is stored before the loser has a name

- **Found by:** `simulate --seed 1700001980 --count 1 --extended` at 81e9f53a. It also fails with the uploader of 5c889882.
- **Showed as:** "the put of #5 at "work/g.dwg" left #3 under no name in the store".
- **Sequence:** site3's save wins over site1's #3, whose copy is to be `g (conflict site1).dwg`. site1 has just stored another file under that name. A user at site3 renames that file and puts a third one there, and the winner is then stored without a copy of #3.
- **Cause,** inferred from the trace: the user's rename displaced the planned copy. site1's journal still held a rename of #3 to another name, so the content lacks a name only until that is stored, or if site1 is lost.
- **Test:** None but the seed.
