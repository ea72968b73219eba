# operator1-10: commands answered from an empty index

- **Found by** a model tester of the operator's tools, on real processes.
- **Symptom.** During a rebuild, `block` said that every site had confirmed, and `status` that a file does not exist.
- **Cause.** The admin interface reads the index from the start.
- **Fix.** Requests about paths, conflicts and confirmations fail until the index is loaded. The block itself still applies.
- **Test.** `TestCommandsDoNotAnswerFromAnIndexThatIsBeingRebuilt`, and the regression script.
