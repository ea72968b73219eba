# pairs-9, operator-5: a rolled-back member lost its unstored saves

- **Found by** the model testers of pairs and of the operator's tools. Saves made under f44568d were gone after the next upgrade.
- **Cause:** f44568d accepted the directory and started a journal in its root. The next release followed `pair-state` to `alternate/`.
- **Fix:** A member's `identity.json` gets format version 2, which older releases refuse. In a directory that 3c69b17 left and f44568d has used since, the root journal is recognized by its missing mirrors, and used.
- **Test:** `TestFormat1ReleaseRefusesTheDirectoryOfAMember` and `TestSavesOfARolledBackMemberAreKept`.
- **Cost:** 3c69b17 refuses the directory too, since both releases accept only version 1. A member returns to it with an empty directory.
