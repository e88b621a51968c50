-- Among securities with at least 20 holders, the 50 with the highest share held by the top five.
WITH stakes AS (
    SELECT isin, client_code, sum(market_value) AS stake
    FROM holdings
    WHERE as_of = DATE '2026-12-31' AND portfolio = 'custody'
    GROUP BY isin, client_code
), ranked AS (
    SELECT *, row_number() OVER (PARTITION BY isin ORDER BY stake DESC, client_code) AS holder_rank
    FROM stakes
)
SELECT isin, count(*) AS holder_count, sum(stake) AS custody_value,
    round(sum(stake) FILTER (WHERE holder_rank <= 5) / sum(stake), 6) AS top5_share
FROM ranked
GROUP BY isin
HAVING count(*) >= 20
ORDER BY top5_share DESC, isin
LIMIT 50;
