# Bug 653: an Iceberg partition's DOUBLE was rounded

- **Found by** an independent test of the sources, by a model.
- **Symptom.** 0.1 was stored as 0.10000000149011612.
- **Cause.** PyIceberg's compiled Avro decoder returns a C float.
- **Fix.** `iceberg_manifests.py` replaces the reader of that one type.
- **Not chosen.** The decoder in pure Python, which would decode every file's statistics too.
- **Test.** `test_iceberg_partition_value_keeps_all_digits_of_a_double`.
- **Cost.** None.
