# K48: SUPERSEDE needed no right to delete (partly fixed)

- **Found by** a model's comparison of the server with the specifications.
- **Symptom.** A user who may write a file, but not delete it, could supersede it.
- **Cause.** That disposition was checked like an overwrite.
- **Fix.** It needs DELETE too. An overwrite that changes the attributes or replaces extended attributes needs the right to write those.
- **Not changed.** Access-based enumeration is a feature, which Windows and Samba also leave off by default. GMAC stays: its nonce can repeat only across bound channels or in interim and unverified replies, and the server refuses the first and does not sign the others.
- **Test.** `TestSupersedeNeedsDeleteRight`, `TestOverwriteNeedsRightsForWhatItReplaces`, and the regression script.
- **Test of the remainder:** `access/listing_shows_unreadable_file.py` is an expected failure. It shows the unfiltered listing, which breaks no promise: the manual lists access-based enumeration as unsupported. No repeated GMAC nonce is known, so that has no script.
