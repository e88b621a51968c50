-- Banks, products and months with a weighted euro deposit rate over 25 bp above the market's.
with pricing as (
    select bank_id, deposit_type, as_of, sum(balance) as volume,
        sum(balance * rate_bp) as weighted_rate_sum
    from deposits
    where currency = 'EUR'
    group by all
), market as (
    select deposit_type, as_of, sum(weighted_rate_sum) / sum(volume) as market_bp
    from pricing
    group by all
)
select bank_id, deposit_type, strftime(as_of, '%Y-%m') as reporting_month, volume,
    round(weighted_rate_sum / volume - market_bp, 1) as premium_bp
from pricing
join market using (deposit_type, as_of)
where weighted_rate_sum / volume > market_bp + 25
order by bank_id, deposit_type, reporting_month;
