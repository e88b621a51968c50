# Bug 927: `SET client_encoding` accepts an encoding that the server does not apply

- **Found by** an independent test of the clients, by a model.
- **Symptom.** `SET client_encoding = 'LATIN1'` succeeded, and the text stayed UTF-8. A client that decodes by the value that it has set shows other characters.
- **Cause.** The setting counted as one that changes no result.
- **Fix.** `SET` and `options` take only a name of UTF-8, or `SQL_ASCII`, and give `0A000` otherwise.
- **Rejected.** Refusing the startup parameter too. psql sends its locale's encoding unasked, and drivers follow the `UTF8` that the server reports at the startup.
- **Test.** `session_settings.client_encoding`.
