-- query: columns_of_two_parties_that_determine_each_other
SELECT symbol, license, sum(factor * employees % 7) FROM companies JOIN licenses USING (company), range(3) factors(factor) GROUP BY 1, 2;
