-- Deposit stock and its weighted cost, by bank and month.
SELECT bank_id, balance_date, count(*) AS account_count, sum(balance) AS deposits,
    sum(balance * interest_rate) / sum(balance) AS weighted_rate
FROM deposit_balances
GROUP BY bank_id, balance_date
ORDER BY bank_id, balance_date;
