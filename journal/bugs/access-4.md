# access-4: a private file is read under its predecessor's ACL

- **Found by:** a model tester of the area `access`.
- **Symptom:** While the old file had an unflushed write, anyone could read the private file that had replaced it.
- **Cause:** One node gave the old file's descriptor and the new file's data. See [conflicts-1](conflicts-1.md).
- **Fix:** An open gets the node of the shown document, unless another node is being created or has flushed data. Descriptor and data come from that node.
- **Tests:** `TestHandleDoesNotReachFileThatTookItsName`, and `test/regression/run.py access-4`.
