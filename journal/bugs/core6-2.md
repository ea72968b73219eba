# core6-2: a refused move of a directory makes conflict copies

- **Found by:** A model tester of the core, with a fuzzer of directory operations.
- **Symptom:** A user renames `project/old` away, and then tries to move `project` to that path. The move is refused, but `project` gets conflict copies of the files of the former `project/old`.
- **Cause:** `Rename` in `vfs/directory.go` ran `protectReplacedTree` before it checked for a cycle.
- **Fix:** Both steps resolve the target with `resolveMoveTarget`, which refuses a cycle.
- **Test:** `test/regression/run.py core6-2`.
