-- Share of mortgage lending since 2025 above 90% of the appraised value.
SELECT bank_id, occupancy, count(*) AS mortgage_count, sum(original_amount) AS volume,
    sum(if(original_amount > 0.9 * appraised_value, original_amount, 0)) / sum(original_amount) AS share_above_limit
FROM loans JOIN mortgages USING (bank_id, loan_id)
WHERE origination_date >= DATE '2025-01-01'
GROUP BY bank_id, occupancy
ORDER BY bank_id, occupancy;
