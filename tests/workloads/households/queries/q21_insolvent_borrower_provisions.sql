-- Loans to insolvent persons: classification and shortfall against the minimum coverage.
select s.bank_id, k.segment, count(distinct s.person_id) as borrower_count, sum(s.balance) as debt,
       sum(case when s.stage < 3 then s.balance else 0 end) as classified_as_performing,
       sum(greatest(s.balance * k.minimum_coverage - s.provision, 0)) as provision_shortfall
from loan_snapshots s
     inner join loans l on s.bank_id = l.bank_id and s.loan_id = l.loan_id
     inner join products k on l.product = k.product
where s.period_end = '2026-12-31'
  and s.person_id in (select person_id from insolvencies where filing_date < '2026-10-01')
group by s.bank_id, k.segment
order by s.bank_id, k.segment;
