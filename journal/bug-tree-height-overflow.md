# Long keys in descending order overflowed a tree's level

**Found by** an independent tester (a model) of the storage engine.

**Symptom.** With keys of over about 870 bytes that sort before all existing ones, a table's base gained a level every seven merges.
At the 1,788th merge the 8-bit level wrapped to 0, and a checkpoint with a malformed root was published. Running nodes crashed or
answered nil, and the table was unreadable after a restart.

**Cause.** `split_into_pages()` gave each interior page eight children before it started the next, so nine children were split 8 + 1.
The left page was full again, and every further leaf on the left split all its ancestors. Nothing checked the level, and neither the
primary nor a follower verified the structure of a page that it had built itself.

**Fix.**

- A split leaves at least four children on each side. Counting deleted children as present, every page below the root then has
  at least four, so the height is at most 1 + log4 of the leaves that were ever added. Pages with short keys are split as before, so followers of
  another version still rebuild them. Where the versions differ, the checksum does not match, and the follower fetches the page.
- A root at level 255 is never split, so a tree that is already tall cannot overflow.
- The checkpointer and the importer check each page with the reader's function before they store it, and followers before they cache it.

**Not done.** Deletions remove empty pages but do not rebalance, which would make each merge read the siblings of its path. A tall
tree is not rebuilt either: that takes an export and an `import --replace` of its table.

**Cost.** One pass over the offsets of each written page; not measured.

**Tests.** `TreeHeightTest` (six key orders, three kinds of deletion and three ranges of key sizes; 33 of its 54 seeds failed before) and
`DegenerateTreeTest`, in `tests/engine/table/tree_height_test.cc`.
