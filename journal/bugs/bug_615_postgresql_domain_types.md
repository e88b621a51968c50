# Bug 615: a PostgreSQL domain was read as text

- **Found by** loading 24 pairs of a source type and a schema type.
- **Symptom.** A domain over `bytea` gave hexadecimal text, and one over `float8` lost digits under `extra_float_digits = 0`. One over `timestamptz` was refused.
- **Cause.** The conversion was selected by the domain's name.
- **Fix.** The base type selects it, and each reader sets `extra_float_digits`.
- **Test.** `test_domain_is_read_as_its_base_type`.
