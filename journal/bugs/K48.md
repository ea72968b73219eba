# K48: SUPERSEDE needed no right to delete (partly fixed)

- **Found by** a model's comparison of the server with the specifications.
- **Symptom.** A user who may write a file, but not delete it, could supersede it.
- **Cause.** That disposition was checked like an overwrite.
- **Fix.** It needs DELETE too. Access-based enumeration and GMAC were not attempted.
- **Test.** `TestSupersedeNeedsDeleteRight`, and the regression script.
