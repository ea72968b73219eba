# admin-4: a conflict copy has the time of an earlier resolution

- **Found by:** a model.
- **Showed as:** A version that Keep copy chose became a copy again, and was listed under its author with the time of the resolution. The listing pairs the content's author with the version's accept time.
- **Fix:** A rename or confirmation by another user records the time of the data in its `author`, and a conflict copy is listed with that.
- **Cost:** about 10 bytes in such a version. After a change of metadata alone, the time is still that of the change.
- **Test:** `resolution/copy_has_time_of_resolution.py`, which failed before.
- **Expected failure for what remains:** `resolution/copy_has_time_of_stream_write.py`. After a change of attributes or of the ACL, the time was right, in one run each.
