-- Each bank's default probabilities against those of other banks for the same counterparties.
with compared as (
    select bank_id, default_probability,
        count(*) over (partition by counterparty_id) - 1 as peer_count,
        sum(default_probability) over (partition by counterparty_id) - default_probability as peer_sum
    from internal_ratings
    where rated_on = '2026-12-31'
)
select bank_id, count(*) as shared_counterparties, avg(default_probability) as average_probability,
    count(*) filter (where 2 * default_probability * peer_count < peer_sum) as below_half_of_peers
from compared
where peer_count > 0
group by bank_id
order by bank_id;
