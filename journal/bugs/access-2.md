# access-2, access-23: merging two large ACLs took minutes

- **Found by** the model tester of access. Two racing DACLs of 3,200 entries stopped the feed at every site, and their conflict copy hung one office.
- **Cause:** `intersectDACLs` searched its result for each pair of entries. Four other functions of the merge were quadratic.
- **Fix:** A pair of grants costs a few integer operations, and the result stops growing at the size that can be encoded. The other functions use maps or a binary search.
- **Test:** `TestLargestDACLsMergeQuickly` exceeded 20 s and now takes 0.2 s. `TestMergedDescriptorsEqualThoseOfFormat2` compares 20,000 merges with the digest that 3c69b17 computes.
