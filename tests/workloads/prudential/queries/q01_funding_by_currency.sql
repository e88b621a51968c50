-- Monthly deposit funding of each bank in euros, with the foreign-currency share.
SELECT d.bank_id, d.as_of, count(*) AS account_count,
    sum(d.balance * x.euro_rate) AS funding,
    round(sum(d.balance * x.euro_rate) FILTER (WHERE currency <> 'EUR')
        / sum(d.balance * x.euro_rate), 4) AS foreign_currency_share
FROM deposits d
JOIN fx_rates x USING (currency, as_of)
GROUP BY ALL
ORDER BY d.bank_id, d.as_of;
