# The regression suite

A million simulated seeds, 1,652 desktop cells and two history checkers had missed about 200 bugs that model testers found on real processes in an hour.
Their scripts are now [a suite](../docs/testing.md#regression-scripts).
A code such as B5 or C8 in a docstring is the testers' number for a promise of the manual.

| Question | Decision | Reason |
|---|---|---|
| Rewrite them in Go? | No. Most fixes also have a Go test | The scripts are independent of the fixes' authors, and use other SMB clients |
| One harness? | Identical copies were merged. The different harnesses remain | Merging those would have changed every script along with the fixes that it judges |
| Ports and leftover processes | A network and a process namespace for each script | Some harnesses pick a port by closing a socket, which races between scripts |
| An uncaught exception exits with 1, like a bug | A hook makes it 2 | A broken script would pass as an expected failure |
| An open bug's script passes | The run fails | Otherwise the list of known issues would go stale |

On 3c69b17, 213 of the 214 imported scripts failed as expected, in 13 minutes with ten at a time. That of bucket-15 passed once, and was made stricter.

## What the testers of fixes found

Many first fixes were incomplete or broke something else. The first seven testers who read the fixes made 54 finds, and marked 36 of them as regressions.
Eight more tried the second batch of fixes and its repairs, made 60 finds, and marked 35 as regressions.
A common kind was a needless conflict copy or refusal from a rule that had become stricter.

## CI

The Go tests run first. Beside the other jobs they overloaded the machine, and at a load average near 400 a test of a push measured 2.3 times its file's size.
The linters, the interop tests, the mutations and the scripts then run side by side. The mutations at full parallelism raised the load average
to 300, so six run at a time, at the lowest priority.
