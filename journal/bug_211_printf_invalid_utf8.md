# Bug 211: `printf('%c', 128)` releases invalid UTF-8

- **Status.** Open.
- **Found by** a review of the known limitations, by a model.
- **Symptom.** The answer holds an invalid byte. DuckDB 1.5.1's Python client raises an error instead.
- **Cause.** Not investigated.
- **Workaround.** Use `chr`.
- **Test.** `function_edge_cases.printf_of_non_ascii_byte`, expected to fail.
