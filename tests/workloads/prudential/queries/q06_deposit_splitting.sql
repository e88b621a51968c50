-- Additional insurance that households with over 100,000 in euro deposits get from several banks.
with per_bank as (
    select client_code, bank_id, sum(balance) as amount
    from deposits
    where as_of = '2026-12-31' and currency = 'EUR'
        and deposit_type in (select deposit_type from deposit_types where is_insurable)
    group by client_code, bank_id
), per_household as (
    select client_code, count(*) as bank_count, sum(amount) as total,
        sum(least(amount, 100000)) as covered
    from per_bank
    where client_code in (select entity_code from entities where sector = 'household')
    group by client_code
    having sum(amount) > 100000
)
select bank_count, count(*) as household_count, sum(total) as total_deposits,
    sum(covered - 100000) as additional_coverage, count_if(covered = total) as fully_covered_count
from per_household
group by bank_count
order by bank_count;
