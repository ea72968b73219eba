# core6-2: a refused move of a directory makes conflict copies (open)

- **Found by:** A model tester of the core, with a fuzzer of directory operations.
- **Symptom:** A user renames `project/old` away, and then tries to move `project` to that path. The move is refused, but `project` gets conflict copies of the files of the former `project/old`.
- **Cause:** `Rename` in `vfs/directory.go` runs `protectReplacedTree` before it checks for a cycle.
- **Fix:** None tried.
- **Test:** `test/regression/run.py core6-2`, an expected failure.
