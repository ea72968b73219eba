# history10-5: a later conflict copy of the same editor discards the stream that the first kept

- **Found by:** a model tester of recorded histories. Release df049876 has it too.
- **Showed as:** Two offices wrote one named stream and saved the data. The race kept Ana's stream in her conflict copy. Both editors saved the data again, and all three files then had Ben's stream, with no report.
- **Cause:** Ana's next save took the name, with its merged stream. When it became a copy in turn, it superseded her first one, because `conflict.SupersedesCopy` follows the line of the data, and `lacksLaterStream` ignores other bytes in a stream if both versions have one user.
- **Expected failure:** `streams/next_save_discards_stream_of_own_copy.py`.
