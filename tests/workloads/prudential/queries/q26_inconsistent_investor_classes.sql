-- Clients that one bank treats as professional and another as retail.
with inconsistent as (
    select client_code from clients where investor_class = 'professional'
    intersect
    select client_code from clients where investor_class = 'retail'
)
select e.sector, e.country_code = 'ZZ' as is_resident, count(*) as client_count
from inconsistent i
join entities e on e.entity_code = i.client_code
group by all
order by all;
