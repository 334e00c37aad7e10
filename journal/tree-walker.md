# One tree walker

**Problem.** Eleven functions outside the read path traversed trees by hand: the hot set, the prewarmer, two in the merge
warmer, two in a merge step, the runs and the base of a table update, relocation, the release of dropped tables, and
`inspect`; the export expanded pages itself too. Four of them computed the key bounds of a child, in two different ways.
The merge warmer pinned every new interior page of an adoption at once.

**Options.**

- *One coroutine that fetches its own pages.* Not built. The callers differ in exactly that: the cache only, a
  `PageLoader` that notes misses, the prewarmer's paced requests, and `inspect`, which reads the store and survives
  collection. Table updates must also stay synchronous, because followers repeat them.
- *The caller supplies pages* (chosen). `engine/table/tree_walker.h` has one definition of a child's key range,
  `visit_children`. `walk_tree` and `walk_key_paths` recurse over pages in memory and hold one frame per level.
  `TreeWalkQueue` is `inspect`'s stack of batches made general: one batch is in flight, and it holds at most the children
  of one batch per level.

**What stayed apart.** The export orders the nodes of several trees by key, so it keeps its heap and uses only
`visit_children`. The prewarmer takes a whole level as one batch: its budget already bounds that, and depth-first batches
would spend the budget on the first tables' leaves before the last tables' interior pages. Writers (`merge_into_base`,
relocation) rebuild pages on the way up, and keep their own recursion.

**One difference.** The first child of a page now inherits its parent's lower bound everywhere. The prewarmer used the
child's first key, while the hot set that it reads used the inherited bound.
