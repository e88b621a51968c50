-- Collection of the installments due in 2026, by payment method.
select bank_id, payment_method, sum(amount_due) as total_due, sum(amount_paid) / sum(amount_due) as collection_rate,
       count(*) filter (where paid_date is null) as unpaid_count,
       count(*) filter (where date_diff('day', due_date, paid_date) > 5) as late_count
from installments
where due_date >= '2026-01-01'
group by all
order by bank_id, payment_method;
