-- Buy-to-let borrowers by number of mortgaged properties across banks; 4 means four or more.
WITH landlords AS (
    SELECT s.person_id, count(DISTINCT m.title_number) AS property_count, sum(s.balance) AS debt,
        bool_or(s.stage = 3) AS has_default, min(s.bank_id) <> max(s.bank_id) AS is_multi_bank
    FROM mortgages m JOIN loan_snapshots s USING (bank_id, loan_id)
    WHERE m.occupancy = 'buy_to_let' AND s.period_end = DATE '2026-12-31'
    GROUP BY s.person_id
)
SELECT least(property_count, 4) AS portfolio_size, p.employment, count(*) AS landlord_count, sum(debt) AS total_debt,
    count(*) FILTER (WHERE has_default) AS defaulted_count, count(*) FILTER (WHERE is_multi_bank) AS multi_bank_count
FROM landlords JOIN persons p USING (person_id)
GROUP BY 1, 2
ORDER BY 1, 2;
