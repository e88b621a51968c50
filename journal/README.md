# Journal

Each file records one design decision: the problem, the options with their numbers, and what failed. [bugs/](bugs/) has one file per bug.

## Input and storage

- [Reading CSV without guessing](csv_input.md)
- [Loading without DuckDB's writer](loading_speed.md)
- [Appending a day, and replacing one](appends.md)
- [Clustering at `snapshot add` against an exchange at query time](segment_clustering.md)
- [Large public tables](public_tables.md)
- [Power loss, failing disks and size limits](storage_faults.md)
- [Failures that became data](failed_inputs.md)
- [Reading banks' own sources](external_sources.md)
- [Encryption at rest](encryption_at_rest.md)

## SQL and its meaning

- [Importing SQL and printing it back](sql_import.md)
- [RANGE offsets, ASOF joins and row values](import_rewrites.md)
- [More SQL on shares](sql_coverage.md)
- [Recursive CTEs](recursion.md)
- [Overflows in rows that a join removes](deferred_overflows.md)
- [An allow-list of DuckDB's optimizers](duckdb_optimizers.md)
- [Exact sums of DOUBLEs](exact_double_sums.md)
- [Exact moments](exact_moments.md)
- [Elementary functions are correctly rounded](elementary_functions.md)
- [DOUBLE results whose last bit matters](rounding_sensitivity.md)
- [The reference is a command](reference_command.md)

## Planning

- [Choosing plans by exact cost](plan_search.md)
- [Row bounds, uniqueness and widths](plan_properties.md)
- [One plan for equivalent phrasings](equivalent_phrasings.md)
- [Cost cliffs, by kind](cost_cliffs.md)
- [Sorts that the stability night did not need](stability_cliffs.md)
- [Cliffs of the conduct night, and the rest of the stability night's](conduct_cliffs.md)
- [Cliffs of the commercial, insurance, payments and liquidity nights](workload_cliffs.md)
- [Comparing a quotient with a register's limit](solved_comparisons.md)
- [Plans for 30 to 100 owners](many_owners.md)
- [Pre-aggregation](preaggregation.md)
- [Join order by dynamic programming](join_order.md)
- [Lookups in a register](lookups.md)
- [Many-to-many joins](many_to_many_joins.md)
- [Many-to-many joins whose pairs are needed](ranked_joins.md)
- [Joins and aggregates by a second key](secondary_keys.md)
- [Quotients in plans](quotients_in_plans.md)
- [Rings sized by a column's total](column_totals.md)
- [Sizes from approved queries](approved_sizes.md)
- [Planner designs that are not in the tree](unfinished_designs.md)

## Secret operators

- [Secret tables as blocks over a key index](blocks_and_key_index.md)
- [Deriving more indexes from one sort](derived_indexes.md)
- [Reusing a key index across batches](index_cache.md)
- [Runs of equal keys](key_runs.md)
- [Moving values between key lists](key_transfers.md)
- [Fewer bytes for joins, pivots and composite keys](known_values_and_transfers.md)
- [Groupings that one organization knows](owner_groupings.md)
- [Aggregating into few groups](few_groups.md)
- [Quantiles and top-k without sorting all rows](selection_by_rank.md)
- [Quantiles of all owners' rows](sorted_runs.md)
- [Windows without sorts, and values of dates](windows_without_sorts.md)
- [Choices that the index builder knows](known_choices.md)
- [Many thresholds on one value](threshold_tries.md)
- [Top-k and extremes of 100 million totals](tile_tournament.md)
- [Matrices without pairs, and extremes per key](tiled_matrix_product.md)
- [Extremes per key by a tournament](segmented_tournament.md)
- [Narrower rings and operands in mid-size reports](narrow_operands.md)
- [Sorting across partitions](sort_across_partitions.md)
- [Pairs without a sort, and compactions that keep blocks aligned](product_expansion.md)

## Protocols and circuits

- [One hash-consed graph of vector operations for the whole batch](program_graph.md)
- [Share forms: when to reshare](share_forms.md)
- [Circuit forms: gates against levels](circuit_forms.md)
- [Oblivious sort: passes, pivots and radix digits](oblivious_sort.md)
- [Oblivious key index: merge or sort](oblivious_index_merge.md)
- [Scalar expressions on shares](expressions_on_shares.md)
- [Division on shares](division_on_shares.md)
- [DOUBLE arithmetic on shares](doubles_on_shares.md)
- [DOUBLE arithmetic on arithmetic shares](doubles_on_arithmetic_shares.md)
- [Sums of products in Boolean circuits](sums_of_products.md)
- [The inner loops of the secret stage](vector_kernels.md)
- [Constant factors of every night](constant_factors.md)
- [Protocol changes for the full-scale batch](full_scale_protocol_bytes.md)
- [Sharing a bit in a wide ring for 16 bits](compressed_bit_sharing.md)

## Local stage

- [Shared scans in the local stage](shared_scans.md)
- [Exchanges between an owner's tasks](local_exchange.md)
- [Memory that DuckDB does not count, and lost workers while loading](local_memory.md)
- [Totals first, and less repeated work at the owners](local_priorities.md)
- [Cheaper statements at the owners](local_statements.md)
- [The owners' CPU time](owner_cpu.md)
- [Hot keys and slow workers in the local stage](hot_keys_and_stragglers.md)

## Runtime

- [Scheduling a batch across organizations](scheduling.md)
- [Searching for the order of tasks](task_order.md)
- [Scheduling operations within a task](task_scheduling.md)
- [Cheap reports first, and rounds beside bytes](query_tiers.md)
- [Small queries beside large batches](concurrent_batches.md)
- [Compiling a batch everywhere at once](concurrent_compilation.md)
- [Keeping six links full](link_utilization.md)
- [A worker's resident memory](runtime_memory.md)
- [One transport instead of gRPC plus Asio](transport.md)
- [A control plane for 100 organizations](control_plane.md)
- [Finding a slow worker and moving its tasks](slow_workers.md)
- [A standing rule for late owners](late_owners.md)
- [Replicas across failure domains](failure_domains.md)
- [Alerts](alerts.md)
- [Scheduling passes that follow the changes](incremental_passes.md)
- [A voter that restarts](voter_recovery.md)
- [Electing a disk instead of a role](disk_versions.md)
- [Feedback reports](feedback_reports.md)
- [The cost of a crash](recovery_cost.md)

## Log and release

- [The query log](query_log.md)
- [Committing and releasing an output](release.md)
- [Delivering answers, and estimating their arrival](answer_delivery.md)
- [Changing the policy while the nodes run](policy_changes.md)
- [Failover: a standby coordinator, and the replacement of a computing party](failover_design.md)

## Privacy

- [Standing approvals without probing](approvals_and_probing.md)
- [A guard on shares and a term for detail, instead of a deny-list](detail_term.md)
- [Why nothing on the guard's allow-list shows one row or one customer](guard_allow_list.md)
- [Groups that are nearly rows, and sizes of one customer](row_level_check.md)
- [Disclosure rules](disclosure_rules.md)
- [Leads on privacy](privacy_leads.md)

## Interfaces

- [The PostgreSQL protocol](postgres_protocol.md)
- [The types of clients' parameters](parameter_types.md)
- [The web page, the metrics and the deployment](monitoring.md)
- [Answers as tables](answer_tables.md)
- [Views and macros](views.md)
- [A gateway, and certificates from an external CA](gateway_and_ca.md)

## Tests and structure

- [Differential testing on shares](differential_testing.md)
- [Testing a party's view](leakage_tests.md)
- [Reading the traffic between real processes](traffic_inspection.md)
- [The fault suite](fault_suite.md)
- [The link shaper](link_shaper.md)
- [What the independent checks found](independent_checks.md)
- [Leads on wrong answers](answer_leads.md)
- [Faults that a reading of the new methods and rewrites found](review_of_new_methods.md)
- [One definition for each protocol, function and encoding](code_structure.md)
- [Build time](build_time.md)

## Measurements

- [The baseline](baseline.md)
- [Figures before the cost-based planner](first_release_figures.md)
- [Where the example night's time goes](time_profile.md)
- [The runs at 2.4 billion rows](full_scale_run.md)
- [The register night: cost before any change](register_baseline.md)
- [The supervision night: baseline](supervision_baseline.md)
- [The stability night: baseline](stability_baseline.md)
- [The conduct night: baseline](conduct_baseline.md)
- [The register's second run on real machines](register_rerun.md)
- [The example's night and a power loss on real machines](power_loss_run.md)
- [A month with one fault each night](fault_month.md)
- [The register's night on real machines](register_run.md)
- [The transmission night: baseline](transmission_baseline.md)
- [The register's third run on real machines](register_third_run.md)
- [The history check of 0.4.0](history_check_0_4_0.md)
