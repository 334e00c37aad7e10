# `import --replace` committed a half-written file after a rotation

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** The input was renamed and rewritten after the start of the import, but before the import opened it. One row of three replaced the table, with exit status 0.

**Cause.** The check for modifications compared two `stat()` calls of the path, and passed if the inode differed or the path was absent. It assumed that the first inode
had been read. For the same reason it missed appends to a file that was renamed or deleted after the read.

**Fix.** The import keeps the descriptor that it read, and compares its `fstat()` with the size and modification time that the path had at the start. Inode numbers
are not compared, because some FUSE file systems change them.

**Cost.** A complete file that is renamed onto the path before the import opens it is refused too. A deleted input occupies its disk until the import ends. Descriptors are
kept up to half of `RLIMIT_NOFILE`; further files are checked by path, so deleting or replacing those fails the import.

**Tests.** `test_a_file_that_is_rotated_before_it_is_opened_is_not_committed` and the two tests after it in `tests/faults/test_transfer_completeness.py`.

**Further files.** Renaming one of them after the read failed the import, and accepting an absent path would miss appends to the renamed file. Each now has an inotify watch, which follows the file and takes no descriptor.
If its path names another file or none, the import continues only if the watch has reported a rename or a deletion, and no modification. Without a watch, or after the queue of events has overflowed, it still refuses.
`test_one_of_many_files_can_be_renamed_after_the_read` covers both outcomes.
