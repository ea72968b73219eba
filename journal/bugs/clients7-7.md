# clients7-7: presence refused a computer that had loaded a file which another office renamed

- **Found by:** a tester (a model).
- **Showed as:** `SHARING_VIOLATION` for its open for writing, with `share_modes_between_offices`.
- **Cause:** `MayHaveLoaded` looked for the computer's load record only under the present name.
- **Fix:** It also looks under the document's former names. The cost is that lookup before a refusal; it was not measured.
- **Test:** `smb_protocol/presence_refuses_save_after_remote_rename.py`, which failed before.
