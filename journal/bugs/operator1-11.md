# operator1-11: `drain --disconnect` ignored its timeout

- **Found by** a model tester of the operator's tools, on real processes.
- **Symptom.** It hung while the gateway waited for its index.
- **Cause.** Only the wait for the backlog had the timeout.
- **Fix.** Closing the share has it too.
- **Test.** `TestCommandsDoNotAnswerFromAnIndexThatIsBeingRebuilt`, and the regression script.
