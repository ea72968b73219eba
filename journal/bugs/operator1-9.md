# operator1-9: the pin of a restored directory covered nothing

- **Found by** the model tester operator1.
- **Cause:** The pin kept the removed directory's ID.
- **Fix:** It moves to the directory that takes its last path.
- **Test:** `TestPinCoversADirectoryThatIsMadeAgain`.
