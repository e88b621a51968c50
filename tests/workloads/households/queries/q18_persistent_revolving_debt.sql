-- Persons who used over 80% of their combined limits in at least nine months of 2026.
with monthly as (
  select person_id, period_end, sum(used_amount) as used, sum(credit_limit) as total_limit,
         sum(interest_and_fees) as charges
  from revolving_credit group by all
), persistent_debtors as (
  select person_id, sum(charges) as annual_charges
  from monthly group by person_id
  having count(*) filter (where used > 0.8 * total_limit) >= 9
)
select province, count(*) as person_count, sum(annual_charges) as charges, max(annual_charges) as highest_charges
from persistent_debtors join persons using (person_id) join districts using (district_code)
group by province
order by province;
