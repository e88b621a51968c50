-- Facilities signed in the 180 days before the borrower's insolvency filing.
select f.bank_id, i.proceeding, count(*) as facility_count, sum(f.limit_amount) as granted,
    avg(i.filed_on - f.signed_on) as mean_days_to_filing
from insolvencies i
join facilities f on f.company_id = i.company_id and f.signed_on between i.filed_on - interval 180 day and i.filed_on
group by 1, 2
order by 1, 2;
