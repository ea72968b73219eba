# seeds-1310000407: a colleague's unflushed write hid another office's save from editors

- **Found by:** `simulate --smb --seed 1310000407` at a1126705, which a model ran. It was 1 of about 3,000 seeds. df049876 has it too.
- **Showed as:** a device read the current version, but its next open for writing had one that another office had replaced 36 s earlier.
- **Cause:** The full journal in that seed was incidental. A crashed colleague's handle still had unflushed writes to the old version. Every open for writing or locking
  joined a branch with such writes, even if its base had been replaced. So an idle writer kept its office's editors on the old version, with no time limit.
- **Fix:** Another device's unflushed writes to replaced data, or to a replaced named stream, no longer affect a new open or a listing (`findClientBranch`). The writer itself continues its version.
- **Cost:** A program that opens a shared database in the middle of a colleague's transaction on a replaced version starts from the new one, as it already did between two transactions.
- **Tests:** `unflushed_old_base.txt` and `open_files/unflushed_write_hides_remote_save_from_editor.py` failed before.
