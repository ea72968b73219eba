# operator-2: a second `restore --user` left files encrypted

- **Found by** a model tester of the operator's tools, on real processes.
- **Symptom.** It said that nothing was left to undo.
- **Cause.** Any version by the administrator ended the search.
- **Fix.** A restored version stands for the earlier one with its content, and the search goes on from there.
- **Test.** `TestRestoreOfAUserLooksPastAnEarlierRestore`, and the regression script.
