-- Volume, price and maturity of new lending by quarter.
select year(originated_on) as origination_year, quarter(originated_on) as origination_quarter, purpose,
    sum(committed_amount) as volume,
    sum(committed_amount * interest_rate) / sum(committed_amount) as weighted_rate,
    avg(date_diff('month', originated_on, matures_on)) as average_term_months,
    count(*) filter (where rate_type = 'floating') / count(*) as floating_share
from loans
where originated_on >= '2025-01-01'
group by all
order by 1, 2, 3;
