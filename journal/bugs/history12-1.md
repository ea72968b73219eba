# history12-1: a revocation misses a document that three offices save and rename

- **Found by:** a model tester, in a recorded history with ACLs. 485aa52e has it too; df049876 was not run.
- **Showed as:** three offices saved one document through temporary files, and renamed it, during short partitions. A revocation then missed a current file that its author had never seen, in 3 of 56 documents.
- **Cause:** not traced. The tester's own read and write of an ACL is not ruled out in every case. No fix was tried.
- **Test:** none. 520 scripted races of renames did not show it.
