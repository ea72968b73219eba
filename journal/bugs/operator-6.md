# operator-6: `restore` recursed without end

- **Found by** a model tester of the operator's tools, on real processes.
- **Symptom.** Two sites had moved two directories into each other at overlapping times.
- **Cause.** Periods have the times of the sites that accepted the moves, so they need not form a tree.
- **Fix.** A period is never listed beneath itself.
- **Test.** `TestDirectoriesThatWereInEachOtherFormAFiniteTree`, and the regression script.
