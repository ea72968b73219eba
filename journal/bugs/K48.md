# K48: SUPERSEDE needed no right to delete, and listings ignored access rights

- **Found by** a model's comparison of the server with the specifications.
- **Symptom.** A user who may write a file, but not delete it, could supersede it.
- **Cause.** That disposition was checked like an overwrite.
- **Fix.** It needs DELETE too. An overwrite that changes the attributes or replaces extended attributes needs the right to write those.
- **Not changed.** GMAC stays: its nonce can repeat only across bound channels or in interim and unverified replies, and the server refuses the first and does not sign the others.
- **Test.** `TestSupersedeNeedsDeleteRight`, `TestOverwriteNeedsRightsForWhatItReplaces`, and the regression script.
- **Listings** can now [hide unreadable names](../access-based-enumeration.md). `access/listing_shows_unreadable_file.py` used the default share, and now uses one with `hide_unreadable`, because Windows and Samba also leave that off by default. No repeated GMAC nonce is known, so that has no script.
