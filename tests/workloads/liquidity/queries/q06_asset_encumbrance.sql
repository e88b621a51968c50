-- Encumbrance and unrealized losses of the securities portfolios.
select bank_id, portfolio, sum(market_value) as total_market_value,
       sum(book_value - market_value) as unrealized_loss,
       round(100.0 * sum(if(is_encumbered, market_value, 0)) / sum(market_value), 1) as encumbered_percent
from holdings
group by bank_id, portfolio
order by bank_id, portfolio;
