# The recipe `save_user()` applied a change twice

**Found by** an independent tester (a model) of the recipes.

**Symptom.** A save committed, but its reply was lost. Another client saw the user and deleted it, and the repetition brought it back.

**Cause.** Each repetition read the version again, and took any version as the base of a new attempt.

**Fix.** After an indeterminate attempt, the recipe repeats only while the version is unchanged. Otherwise the attempt has committed, or a concurrent save has, and this one counts as just before it.
That needs `latest=True`: after a stale read, the other save could be older than the call.

**Cost.** Each save needs a proof of freshness.

**Test.** `test_save_user_does_not_repeat_a_change_whose_reply_was_lost`.
