-- Installments of 2026 relative to taxed income, by employment status.
select p.employment, count(*) as borrower_count,
       median(i.annual_service / t.gross_income) as median_ratio,
       quantile_cont(i.annual_service / t.gross_income, 0.9) as percentile_90,
       count(*) filter (where i.annual_service > 0.4 * t.gross_income) as above_40_percent_count
from (select person_id, sum(amount_due) as annual_service
      from installments where year(due_date) = 2026 group by person_id) i
join tax_returns t on t.person_id = i.person_id and t.tax_year = 2025
join persons p on p.person_id = i.person_id
where t.gross_income > 0
group by p.employment
order by p.employment;
