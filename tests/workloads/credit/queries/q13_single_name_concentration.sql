-- Herfindahl index and share of the 10 and 100 largest borrowers in each bank's loan book.
with ranked as (
    select bank_id, counterparty_id, sum(drawn_amount) as loans,
        row_number() over (
            partition by bank_id order by sum(drawn_amount) desc, counterparty_id) as size_rank
    from exposures
    where month_end = date '2026-12-31'
    group by bank_id, counterparty_id
)
select bank_id, count(*) as borrower_count,
    round(sum(case when size_rank <= 10 then loans end) / sum(loans), 4) as top10_share,
    round(sum(case when size_rank <= 100 then loans end) / sum(loans), 4) as top100_share,
    round(10000 * sum(loans * loans) / power(sum(loans), 2), 4) as hhi
from ranked
group by bank_id
order by bank_id;
