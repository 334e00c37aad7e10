# Concurrent requests lowered the PHP example's cookie

**Found by** the project's own review; the manual stated it.

**Symptom.** The late response to an earlier request replaced the cookie with a lower position, so the user's next read could miss their own
write.

**Cause.** A browser keeps the last value that it receives for a cookie's name.

**Fix.** The position is part of the name. A request uses the highest position, and its response deletes only the cookies that the request
carried. `$_SESSION` was rejected because it needs storage that all web servers share.

**Test.** `test_late_response_does_not_lower_the_position_of_a_browser` in `tests/clients/test_php.py`.
