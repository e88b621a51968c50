-- Foreign-currency facilities of small and medium companies without a currency hedge at any bank.
select f.currency, c.size_class, count(distinct f.company_id) as borrowers, sum(f.limit_amount) as limits
from facilities f, companies c
where c.company_id = f.company_id and f.currency != 'EUR' and c.size_class != 'large'
  and not exists (select * from hedge_valuations h
                  where h.company_id = f.company_id and h.month_end = '2026-12-31' and h.hedge_type like 'fx%')
group by f.currency, c.size_class
order by f.currency, c.size_class;
