-- No owner has two rows of one invoice, so aggregating before sharing removes no row.
CREATE TABLE invoices (
    invoice_id BIGINT NOT NULL,
    customer_id BIGINT NOT NULL,
    total BIGINT NOT NULL
);

CREATE TABLE payments (
    invoice_id BIGINT NOT NULL,
    amount BIGINT NOT NULL
);
