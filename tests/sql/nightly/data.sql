-- Small data for the schema of examples/nightly, dense enough that each report has rows.
CREATE MACRO draw(i, salt, n) AS (hash(getvariable('organization') || ':' || i || ':' || salt) % n)::INTEGER;
CREATE MACRO pick(i, salt, options) AS options[1 + draw(i, salt, len(options)::UBIGINT)];
CREATE MACRO amount(i, salt) AS (1 + draw(i, salt, 100000000)) * 0.01;
CREATE MACRO counterparty(n) AS 'C' || lpad(n::VARCHAR, 19, '0');
CREATE MACRO bank() AS right(getvariable('organization'), 1)::INTEGER;

-- owner: public
INSERT INTO fx_rates VALUES ('EUR', 1), ('USD', 0.912345), ('JPY', 0.006123);
INSERT INTO stress_scenarios
SELECT scenario, sector, rating, draw(scenario || sector, rating, 3000) * 0.0001, draw(rating, sector, 9000) * 0.0001
FROM unnest(['baseline', 'adverse']) s(scenario), unnest(['BANKING', 'ENERGY', 'GOVERNMENT']) t(sector),
     unnest(['AAA', 'AA', 'A', 'BBB', 'BB', 'B', 'CCC', 'D', 'NR']) r(rating);

-- owner: office
INSERT INTO counterparties
SELECT counterparty(i), counterparty(i - i % 3), pick(i, 'sector', ['BANKING', 'ENERGY', 'ENERGY', 'GOVERNMENT']),
       pick(i, 'country', ['DE', 'FR', 'US']), pick(i, 'currency', ['EUR', 'USD']),
       pick(i, 'rating', ['AAA', 'BBB', 'B', 'D', NULL]), draw(i, 'watch', 4) = 0
FROM range(110) t(i);

-- owner: bank1 bank2 bank3 bank4 bank5 bank6
INSERT INTO bank_capital VALUES (bank(), 20000000 + amount(0, 'cet1'), 25000000 + amount(0, 'tier1'), 150000000);
INSERT INTO loans
SELECT bank(), i, counterparty(draw(i, 'borrower', 120)),
       pick(i, 'product', ['TERM_LOAN', 'OVERDRAFT', 'COMMERCIAL_MORTGAGE', 'REVERSE_REPO']),
       pick(i, 'currency', ['EUR', 'EUR', 'USD', 'JPY']), amount(i, 'outstanding'),
       pick(i, 'line', [NULL, amount(i, 'undrawn')]), pick(i, 'secured', [NULL, amount(i, 'collateral')]),
       draw(i, 'impairment', 100000) * 0.01, pick(i, 'priced', [NULL, 1, 1]) * (draw(i, 'rate', 90000) - 5000) * 0.0001,
       DATE '2026-12-31' - draw(i, 'origination', 500), pick(i, 'demand', [NULL, DATE '2027-01-01' + draw(i, 'maturity', 2500)]),
       pick(i, 'overdue', [0, 0, 0, 0, 45, 120])
FROM range(100 + 20 * bank()) t(i);
INSERT INTO trades
SELECT bank(), i, counterparty(10 + draw(i, 'dealer', 115)), pick(i, 'class', ['INTEREST_RATE', 'FOREIGN_EXCHANGE']),
       pick(i, 'contract', ['SWAP', 'FX_FORWARD']), pick(i, 'direction', ['BUY', 'SELL']),
       pick(i, 'unit', ['EUR', 'USD', 'JPY']), amount(i, 'notional'),
       pick(i, 'valued', [NULL, 1, 1, 1]) * (amount(i, 'value') - 300000), pick(i, 'margin', [NULL, amount(i, 'received')]),
       draw(i, 'cleared', 3) = 0, DATE '2026-12-31' - draw(i, 'traded', 500), DATE '2027-01-01' + draw(i, 'expiry', 2500)
FROM range(120) t(i);
