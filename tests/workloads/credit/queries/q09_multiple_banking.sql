-- Borrowers by number of lenders, with the main lender's share of their debt.
SELECT lender_count,
       COUNT(*) AS borrower_count,
       SUM(debt) AS total_debt,
       ROUND(SUM(main_lender_debt) / SUM(debt), 4) AS main_lender_share,
       ROUND(AVG(CASE WHEN worst_stage = 3 THEN 1 ELSE 0 END), 4) AS default_frequency
FROM (SELECT counterparty_id, COUNT(*) AS lender_count, SUM(bank_debt) AS debt,
             MAX(bank_debt) AS main_lender_debt, MAX(bank_stage) AS worst_stage
      FROM (SELECT counterparty_id, bank_id, SUM(drawn_amount) AS bank_debt, MAX(stage) AS bank_stage
            FROM exposures
            WHERE month_end = '2026-12-31' AND drawn_amount > 0
            GROUP BY counterparty_id, bank_id) AS relationships
      GROUP BY counterparty_id) AS borrowers
GROUP BY lender_count
ORDER BY lender_count;
