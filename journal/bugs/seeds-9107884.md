# Seed 9107884: one save had two conflict copies (open)

- **Found by:** the simulation at debdab3, in 1 of 9,000 seeds.
- **Symptom:** Several offices saved `plan.dwg` with a backup at once. One version ended in both `plan (conflict site3).dwg` and `plan (conflict site4).dwg`. Nothing was lost.
- **Cause:** Not established. One office stored both copies, after it had discarded a half-stored backup of that version and made its own. Duplicates are only sought among the names of one site.
- **No fix was tried.** Only that seed at that commit shows it.
