-- Bilateral derivative exposure before and after close-out netting, by counterparty rating.
with netting_sets as (
    select bank_id, client_code, sum(greatest(fair_value, 0)) as gross_exposure,
        greatest(sum(fair_value), 0) as net_exposure
    from derivatives
    where not is_cleared
    group by bank_id, client_code
)
select n.bank_id, coalesce(e.rating, 'unrated') as rating_class, count(*) as netting_set_count,
    sum(gross_exposure) as total_gross, sum(net_exposure) as total_net,
    round(sum(net_exposure) / nullif(sum(gross_exposure), 0), 4) as net_to_gross
from netting_sets n
left join entities e on e.entity_code = n.client_code
group by 1, 2
order by 1, 2;
