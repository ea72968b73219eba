# operator2-7: users could not open the older saves of a file with over 2,000

- **Found by:** a model tester of the operator's tools.
- **Symptom:** Of 2,100 saves of one day, 98 were in neither `.sitefs-versions` nor Previous Versions.
- **Cause:** A listing is bounded, and nothing led beyond it.
- **Fix:** Such a listing has a subdirectory `older`, which continues where it stops being complete.
- **Test:** `users_cannot_list_older_saves.py`.
- **Cost and limits:** Each level reads the headers of the older versions again. `sitefs versions` still ends at 16,000 objects, which takes 8,000 handoffs of one name; the rest are under `older`.
- **Attempt, built and not kept:** removing that bound. A Go test then listed 100,000 handoffs of one name, but after a first request that timed out, with 100,104 reads and 144 MB held in the gateway. Any user who lists the versions could cause that, without a limit. Paging in the command was not built.
