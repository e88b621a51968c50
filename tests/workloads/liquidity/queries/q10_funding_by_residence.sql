-- Deposits by residence and sector of the depositor, as shares of the system total.
select k.area, c.sector_code, count(distinct d.customer_id) as depositor_count, sum(d.balance) as deposits,
       sum(d.balance) / sum(sum(d.balance)) over () as system_share
from deposit_balances d
     inner join counterparties c on d.customer_id = c.counterparty_id
     inner join countries k on c.country_code = k.country_code
where d.balance_date = (select max(balance_date) from deposit_balances)
group by k.area, c.sector_code
order by k.area, c.sector_code;
