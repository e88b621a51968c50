# Bug 706: an error quoted a session token

- **Found by** an independent test of the sources, by a model.
- **Symptom.** A token of several lines appeared in `Invalid header value b'...'`.
- **Cause.** Only the exact text was removed, and the library escapes line breaks.
- **Fix.** A value for an HTTP header must be one line of ASCII. Besides, every run of 6 characters of a secret is removed from a message, however the rest is escaped or cut.
- **Test.** `test_no_line_of_a_session_token_is_quoted`.
- **Cost.** None.
