-- Weekly size and clearing rate of the derivatives market.
select valuation_date, asset_class, sum(notional) as gross_notional,
    sum(abs(fair_value)) as gross_market_value,
    sum(notional) filter (where is_cleared) / sum(notional) as clearing_rate
from derivative_positions
group by all
order by valuation_date, asset_class;
