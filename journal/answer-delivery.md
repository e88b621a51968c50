# Delivering answers, and estimating their arrival

## Overhead of the clients

The target was 100 ms beyond the query. `benchmarks/client_overhead.py` showed the worst gap: the command line took 4 s for a stored answer of 100,000 rows.
Every value was a JSON node three times (stored, sent, received), and the rows then went into DuckDB as an SQL literal, only to be printed.

1. **Rows are one binary value** in the store and on the wire. psql and psycopg gain from this alone.
2. **Tables, CSV and JSON are formatted directly.** Tests compare CSV bytes and JSON values with DuckDB's `COPY` on 2,000 varied rows. DuckDB's own rules include
   quoting `#`, and printing DECIMAL(3,3) without a leading zero. Parquet still needs DuckDB, which now reads the rows from CSV.

| Measured medians of 5, ms | Before (load average 35) | After (load average 64) |
| --- | --- | --- |
| psql, 100,000 rows (change 1) | 534 | 188 |
| `fetch` as CSV, 100,000 rows (both) | 3,788 | 338 |
| `fetch` as Parquet, 100,000 rows (both) | 3,759 | 1,331 |
| `fetch` as CSV, 1 row | 140 | 129 |

The machine was shared and the runs were not alternated; another run of the new version, at a load average of 69, was up to 2.9 times slower. The target is missed
for large answers, and by the command line for small ones: 30 to 40 ms of that is the start of the process, and it still starts DuckDB to read the schema.

## The finish time

The first estimate extrapolated the count of finished tasks from the client's own start. Tasks differ too much: in the nightly batch at 2.4 million rows and
30 Mbit/s, 47 of 84 tasks held under 1% of the bytes. It was also wrong for a client that attached late. The coordinator now weights each task by its planned
bytes, and measures the rate from the first finished work. In that run, which took about 57 s:

| Second | Tasks finished | Estimate by count (computed from this trace) | Estimate by bytes | Actual |
| --- | --- | --- | --- | --- |
| 20 | 47 | 16 s | none | 37 s |
| 38 | 53 | 22 s | 31 s | 19 s |
| 45 | 70 | 9 s | 31 s | 12 s |
| 52 | 79 | 3 s | 20 s | 5 s |

So at this size it is not more accurate: a few large tasks run side by side and count only when they end, which makes the estimate late and too long, where the count
was too short at first. It should improve with the many equal partitions of a large batch, which was not measured. Counting the bytes of running tasks would fix the small case.

## Mutation tests

200,000 mutations per parser under ASan and UBSan (20,000 for access tokens) found one defect: a share header of zero rows and billions of bits, or the reverse,
passed the size check and looped for seconds. Unpacking now returns at once for an empty buffer.
