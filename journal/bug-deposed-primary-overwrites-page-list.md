# A deposed primary overwrote the page list of a published checkpoint

**Found by** 2 of 100,000 simulation seeds (17065 and 39098, on ca75c7c9).

**Cause.** A candidate that [publishes its predecessor's checkpoint](bug-lost-pack-blocks-takeover.md) stores an empty page list if that has not arrived. The predecessor took it for
the object of a replaced database, and overwrote it.

**Fix.** A primary keeps an existing page list once the root has a later term. Both seeds pass with that change alone.

**Test.** `RootTest.DeposedPrimaryKeepsThePageListThatItsSuccessorStored`.
