# Verification named intact objects as damaged

**Found by** an independent tester (a model) of the core.

**Symptom.** While replies were corrupted in transit for 2 s, `fstore inspect --verify` exited with 3 and named intact objects.

**Cause.** It reported an object after six failed checks within 0.3 s, without comparing the replies.

**Fix.** An object is damaged only if four of the six replies are equal. Otherwise the command fails as in an outage. A path that corrupts every reply
in the same way cannot be told from stored damage. An independent tester (a model) showed that the root, which is read separately, lacked this check. It has it now.

**Test.** `test_verification_names_no_object_that_is_corrupted_in_transit` fails without the fix. The tester's script passes with it.
