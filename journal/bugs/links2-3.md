# links2-3: direct uploads resend data at 1 Mbit/s (open, unconfirmed)

- **Found by** a model tester of the fixes to slow links, on real processes.
- **Symptom.** Of 16 files of 500 KiB, 7 and 14 were stored after 120 s. At d45e026 all were stored after 100 s, and at 3c69b17 two.
- **Suspected cause.** The repair of [links1-3](links1-3.md) raised the minimum put window to 4 MiB.
- **Test.** None yet: the control, with a sequencer, stored only 4 files, so the script does not isolate the cause.
