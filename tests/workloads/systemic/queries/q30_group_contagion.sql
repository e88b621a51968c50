-- Debt of group members without arrears, where over a tenth of the group's debt is 90 days past due.
with members as (
    select r.group_id, r.counterparty_id, r.country_code, sum(b.outstanding) as debt,
        sum(case when b.days_past_due > 90 then b.outstanding else 0 end) as defaulted_debt,
        max(b.days_past_due) as maximum_days_past_due
    from register r
    join loan_balances b on b.counterparty_id = r.counterparty_id
    where b.month_end = '2026-12-31' and r.group_id is not null
    group by all
), distressed_groups as (
    select group_id from members group by group_id having sum(defaulted_debt) > 0.1 * sum(debt)
)
select c.country_name, count(distinct m.group_id) as group_count, count(*) as member_count,
    sum(m.debt) as debt_at_risk
from members m
join distressed_groups using (group_id)
join countries c using (country_code)
where m.maximum_days_past_due = 0
group by c.country_name
order by debt_at_risk desc, c.country_name;
