-- Monthly collection rate and payment delays by bank.
SELECT bank_id, date_trunc('month', due_on)::DATE AS due_month,
    sum(amount_due) AS total_due,
    round(sum(amount_paid) / sum(amount_due), 4) AS collection_rate,
    count_if(paid_on IS NULL) AS unpaid_count,
    round(avg(date_diff('day', due_on, paid_on)) FILTER (WHERE paid_on > due_on), 2) AS mean_days_late
FROM instalments
GROUP BY ALL
ORDER BY bank_id, due_month;
