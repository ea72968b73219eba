# admin-4: a conflict copy has the time of an earlier resolution

- **Found by:** a model.
- **Showed as:** A version that Keep copy chose became a copy again, and was listed under its author with the time of the resolution. The listing pairs the content's author with the version's accept time.
- **Fix:** none was tried.
- **Expected failure:** `resolution/copy_has_time_of_resolution.py`.
