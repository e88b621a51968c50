-- The 25 issuers whose securities back the most open repo funding.
select i.counterparty_id, i.legal_name, count(distinct l.isin) as security_count,
       sum(l.market_value) as pledged, sum(l.market_value * l.haircut) / sum(l.market_value) as weighted_haircut
from repos r, repo_collateral l, securities s, counterparties i
where l.bank_id = r.bank_id and l.repo_id = r.repo_id
  and s.isin = l.isin and i.counterparty_id = s.issuer_id
  and r.side = 'borrow' and r.maturity_date >= date '2027-01-01'
group by i.counterparty_id, i.legal_name
order by pledged desc, i.counterparty_id
limit 25;
