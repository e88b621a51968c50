-- Number of lenders per company and dependence on the main lender.
select size_class, lender_count, count(*) as borrowers, sum(total_debt) as loans,
    avg(largest_debt / total_debt) as main_lender_share
from (
    select company_id, count(*) as lender_count, sum(debt) as total_debt, max(debt) as largest_debt
    from (select company_id, bank_id, sum(drawn) as debt from exposures
          where month_end = date '2026-12-31' and drawn > 0 group by company_id, bank_id) relationships
    group by company_id
) totals
join companies using (company_id)
group by size_class, lender_count
order by size_class, lender_count;
