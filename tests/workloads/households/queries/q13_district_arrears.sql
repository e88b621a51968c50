-- The 20 districts with the highest share of borrowers in arrears.
select d.district_name, d.unemployment_rate, count(distinct s.person_id) as borrower_count,
       count(distinct case when s.days_past_due > 30 then s.person_id end) / count(distinct s.person_id) as arrears_share
from loan_snapshots s, persons p, districts d
where s.person_id = p.person_id and p.district_code = d.district_code
  and s.period_end = (select max(period_end) from loan_snapshots)
group by d.district_name, d.unemployment_rate
having count(distinct s.person_id) >= 10
order by arrears_share desc, d.district_name
limit 20;
