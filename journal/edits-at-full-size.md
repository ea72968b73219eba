# Edits at full size

The question for separate machines: where does the time of save-to-open go when the firm's saves are edits, with 14 offices and 55 million files?
One machine cannot answer it. Fourteen indexes take 150 GB, and the offices read 0.5 GB/s.
