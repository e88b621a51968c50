-- Securities in custody by holder sector and issuer sector, with the change over one year.
select holder.sector as holder_sector, issuer.sector as issuer_sector,
    sum(h.market_value) filter (where year(h.as_of) = 2026) as current_value,
    sum(case when year(h.as_of) = 2026 then h.market_value else -h.market_value end) as annual_change
from holdings h
join entities holder on holder.entity_code = h.client_code
join securities s on s.isin = h.isin
join entities issuer on issuer.entity_code = s.issuer_code
where h.as_of in (date '2025-12-31', date '2026-12-31')
group by 1, 2
order by 1, 2;
