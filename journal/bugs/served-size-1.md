# served-size-1: after an open that may set attributes, a cached file is unreadable in an outage

- **Found by:** a model that reviewed the changed tests.
- **Showed as:** six scripts failed with their old harness, which learned of a new version by such an open from the reader's workstation.
- **Cause:** it is the cost of the last fix of [clients1-12](clients1-12.md): for 30 s, a computer that was given the new size gets an error instead of the old bytes. An error was preferred to a cut or padded file.
- **Test:** `outages/attribute_open_makes_cached_file_unreadable.py`, an expected failure.
