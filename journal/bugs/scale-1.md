# scale-1: a site had one unexpected file after the rename of a tree (open)

- **Found by:** `make test`, in its run of `scale-tree --files 240`, at a load average above 130.
- **Symptom:** One site ended with one file too many: a leftover temporary file or a needless conflict copy. Its name was not recorded.
- **Cause:** Unknown.
- **Fix:** None was tried. The check now names the files that differ.
- **Test:** None shows it reliably. It was seen once, and 40 reruns did not repeat it.
