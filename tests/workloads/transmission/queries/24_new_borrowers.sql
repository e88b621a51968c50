-- Borrowers who had no credit at any bank a year earlier, by their lender's business model and product.
SELECT k.business_model, p.product, COUNT(DISTINCT p.borrower_id) AS new_borrowers, SUM(p.outstanding) AS total_outstanding
FROM credit_positions p
JOIN banks k ON k.bank_id = p.bank_id
WHERE p.month_end = DATE '2026-12-31'
  AND NOT EXISTS (SELECT 1 FROM credit_positions o WHERE o.borrower_id = p.borrower_id AND o.month_end = DATE '2025-12-31')
GROUP BY k.business_model, p.product
ORDER BY k.business_model, p.product;
