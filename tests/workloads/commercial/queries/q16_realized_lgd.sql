-- Loss given default to date on the 2025 defaults, by product.
SELECT product, COUNT(*) AS default_count, AVG(lgd) AS mean_lgd, MEDIAN(lgd) AS median_lgd, STDDEV_SAMP(lgd) AS lgd_deviation
FROM (
    SELECT f.product,
        1 - COALESCE((SELECT SUM(r.amount - r.workout_cost) FROM recoveries r
                      WHERE r.bank_id = d.bank_id AND r.facility_id = d.facility_id), 0) / d.exposure_at_default AS lgd
    FROM default_events d
    JOIN facilities f ON f.bank_id = d.bank_id AND f.facility_id = d.facility_id
    WHERE EXTRACT(YEAR FROM d.defaulted_on) = 2025 AND d.exposure_at_default > 0
) losses
GROUP BY product
ORDER BY product;
