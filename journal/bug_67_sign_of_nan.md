# Bug 67: NaN had no sign (partly fixed)

- **Found by:** an earlier session, which documented it; reproduced by an independent test, by a model.
- **Symptom:** `sum(x) / sum(x)` of zeros was `nan`, and is `-nan` in DuckDB on x86-64.
- **Cause:** Shares have one encoding of NaN, so that equality and grouping can compare bits.
- **Fix:** `nan_sign.cc` finds the outputs in which every NaN comes from an invalid operation, and the recipient gives those their sign. **Open:** a
  NaN that can come from a DOUBLE column, and the text of a NaN on shares, have no sign.
- **Failed attempts:** Keeping the sign on shares was not built. Every key, comparison and index would have to mask it, and of two NaN operands x86-64
  keeps the first, whose choice is the C++ compiler's.
- **Tests:** `known_bugs.sign_of_nan`, `double_results.sign_of_computed_nan`. Expected to fail: `double_results.sign_of_stored_nan`.
- **Cost:** One more field, which depends on the query alone, in the description of an output column. A stored description without it reads as before.
