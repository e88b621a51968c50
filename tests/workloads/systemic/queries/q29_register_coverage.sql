-- Commitments to counterparties that are missing from the register.
SELECT l.bank_id, COUNT(*) AS loan_count, COUNT(DISTINCT l.counterparty_id) AS counterparties,
    SUM(l.committed_amount) AS commitments,
    SUM(l.committed_amount) / (SELECT SUM(committed_amount) FROM loans) AS share_of_system
FROM loans l
WHERE NOT EXISTS (SELECT 1 FROM register r WHERE r.counterparty_id = l.counterparty_id)
GROUP BY l.bank_id
ORDER BY l.bank_id;
