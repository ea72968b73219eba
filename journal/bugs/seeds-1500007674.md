# seeds-1500007674: a file that is created in the gap of a colleague's save is empty

- **Found by:** `simulate --smb --extended --count 1` at bc2e4f3b, with the seeds 1500007674, 1500047081, 1500047125 and 1500047846.
- **Showed as:** A colleague's delete vacates the name, so a save in place creates a new file. In the last three seeds a reader in that office reads it as empty before its save has ended.
  In the first, Linux flushes the empty file, the gateway loses power, and that flushed version loses a race and becomes an empty conflict copy.
- **Cause:** The oracle expects a whole save under a document's name. A new file starts empty on any server, and none of these saves was acknowledged. The oracle was not changed.
- **Also** the seed 1500067052: the device crashes after the first write to such a file, and reads those 256 bytes after its restart. That save was not acknowledged either.
