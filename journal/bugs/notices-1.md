# notices-1: a sole user gets a notice for nearly every file

- **Found by:** A model tester of [unproven saves](../unproven-saves.md).
- **Symptom:** One client created 25 files, and loaded and saved each twice, in 25 ways. `conflicts --auxiliary` listed 24 unproven saves, among which a real loss would not stand out.
- **Partly fixed.** The load record keeps the version that the device's last save replaced. A save of up to 1 MiB that holds the changes since then gets no notice: `unpacked_content.txt`. Nothing is compared while the file has its notice.
- **Larger saves,** up to 64 MiB, are compared in a review. Test: `unpacked_content.txt`, which failed without it. Cost: that comparison, of cached content, in the background; it was not measured.
- **Open** for files beyond that, for content that shows nothing, and for a save that undoes the last. One program and two then send the same requests and bytes. The tester's 25 ways were not repeated.
