# A router's threads served different databases

**Found by.** An independent tester (a model) of the router.

**Symptom.** With one seed of another database, a write was missing on the next connection to the same router.

**Cause.** Each thread trusted the seed that answered it first.

**Fix.** One `TrustRegistry` decides for all threads. The database is that of most seeds, so it does not depend on a race; a tie
is refused and logged.

**Cost.** A silent seed delays the start by 0.5 s. A router that reaches only a foreign seed at its start cannot know better.

**Test.** `test_all_threads_use_the_database_of_most_seeds`, `UsesTheDatabaseOfMostSeedsAndRefusesATie`.
