-- Volume and price of this year's new lending to small and large companies.
select quarter(f.signed_on) as signing_quarter, c.size_class, count(distinct f.company_id) as borrowers,
    sum(f.limit_amount) as volume, sum(f.limit_amount * f.margin_bps) / sum(f.limit_amount) as weighted_margin_bps
from facilities f join companies c using (company_id)
where f.signed_on >= '2026-01-01'
group by all
order by 1, 2;
