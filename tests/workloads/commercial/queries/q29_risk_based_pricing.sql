-- Regression of the margins of new facilities on the grade at the start of the year.
select f.bank_id, f.product, count(*) as facility_count, regr_slope(f.margin_bps, r.grade) as bps_per_grade,
    regr_r2(f.margin_bps, r.grade) as r_squared, quantile_disc(f.margin_bps, 0.1) as p10_margin_bps
from facilities f
join ratings r using (bank_id, company_id)
where year(f.signed_on) = 2026 and r.rated_on = date '2025-12-31'
group by f.bank_id, f.product
having count(*) >= 10
order by f.bank_id, f.product;
