#include "compiler/lineage/summed_rows.h"

#include <fmt/format.h>

#include <algorithm>

#include "compiler/import/entity_column.h"
#include "compiler/lineage/column_cardinality.h"
#include "plan/expression_traits.h"

namespace tercet {
namespace {

// Whether `rows` has at most one row for each row of a table that only other organizations own.
bool HasForeignDriver(const SummedRows& rows) {
  return std::ranges::any_of(
      rows.sources, [](const HiddenSource& source) { return !source.row_key && !source.is_foreign; });
}

HiddenSource& GetDriver(SummedRows& rows) {
  const auto driver =
      std::ranges::find_if(rows.sources, [](const HiddenSource& source) { return !source.row_key; });
  return driver == rows.sources.end() ? rows.sources.front() : *driver;
}

// The entity columns of `table` whose distinct values a cell needs. Two rows of one owner imply two values of
// a `unique` column, but those of two owners do not.
std::set<size_t> ListCountedColumns(const Catalog& catalog, const TableDefinition& table,
                                    const std::string& recipient) {
  std::set<size_t> columns = ListEntityColumns(catalog, table, table.keys, recipient);
  std::vector<std::vector<size_t>> unique_keys = table.unique_keys;
  if (table.owners.size() == 1) {
    std::erase_if(unique_keys, [&](const std::vector<size_t>& key) {
      return std::ranges::count_if(key, [&](size_t column) { return !IsOwnerColumn(table, column); }) == 1;
    });
  }
  columns.merge(ListEntityColumns(catalog, table, unique_keys, recipient));
  return columns;
}

// Appends the conjuncts of `join` other than `keys` to `rows`.
void AppendOtherConjuncts(const Join& join, const EquiJoinKeys& keys, const PlanPtr& right,
                          SummedRows& rows) {
  for (const ExpressionPtr& conjunct : SplitConjunction(join.condition)) {
    if (ContainsEqual(keys.conjuncts, conjunct)) continue;
    if (join.type == JoinType::kInner || ReadsOnly(conjunct, GetColumns(right)) ||
        (join.type == JoinType::kSemi && !Intersects(GetColumns(conjunct), GetColumns(right)))) {
      rows.conjuncts.push_back(conjunct);
    } else {
      rows.has_computed_match = true;
    }
  }
}

KeyMatch MakeKeyMatch(std::vector<ExpressionPtr> keys, std::vector<ExpressionPtr> other_keys,
                      const SummedRows& other) {
  const bool has_hidden_other = !other.sources.empty();
  return {std::move(keys), std::move(other_keys), other.plan, has_hidden_other,
          has_hidden_other ? ColumnSet() : GetColumns(other.plan)};
}

class RowTracer {
 public:
  RowTracer(const std::set<std::string>& hidden_tables, const std::string& recipient, PlanAnalyzer& analyzer,
            ColumnId& next_id)
      : hidden_tables_(hidden_tables), recipient_(recipient), analyzer_(analyzer), next_id_(next_id) {}

  SummedRows TracePlan(const PlanPtr& plan) {
    if (ListHiddenScans(plan, hidden_tables_).empty()) return {.plan = plan};
    if (const auto* scan = plan->GetIf<Scan>()) return TraceScan(plan, scan->table);
    if (const auto* join = plan->GetIf<Join>()) return TraceJoin(plan, *join);
    if (plan->GetIf<Project>() != nullptr) return TraceProjection(plan);
    const auto* sort = plan->GetIf<Sort>();
    if (plan->GetIf<Filter>() == nullptr && (sort == nullptr || sort->limit || sort->offset > 0))
      throw DetailError(
          "it aggregates the result of a window, a LIMIT, a set operation or another aggregate");
    SummedRows rows = TracePlan(plan->inputs[0]);
    rows.plan = ReplaceInputs(plan, {rows.plan});
    if (const auto* filter = plan->GetIf<Filter>())
      std::ranges::copy(SplitConjunction(filter->predicate), std::back_inserter(rows.conjuncts));
    return rows;
  }

 private:
  SummedRows TraceScan(const PlanPtr& scan, const std::string& table_name) {
    const Catalog& catalog = analyzer_.GetCatalog();
    const TableDefinition& table = catalog.federation.tables.at(table_name);
    SummedRows rows{.plan = scan};
    const auto add_column = [&](size_t column_index) {
      const EntityPlan extended = AddScanColumn(rows.plan, column_index, catalog.federation, next_id_);
      rows.plan = extended.plan;
      return extended.column;
    };
    HiddenSource& source = rows.sources.emplace_back();
    if (std::ranges::count(table.owners, recipient_) > 0) {
      if (!table.owner_column) {
        throw DetailError(
            fmt::format("{} owns a part of {}, and no owner_column tells its rows from the others",
                        recipient_, table.name));
      }
      const PlanColumn owner = add_column(table.owner_column->column);
      source.is_foreign = MakePredicate(
          Function::kNotEqual,
          {MakeColumn(owner), MakeConstant(table.owner_column->values.at(recipient_), owner.type)});
    }
    for (const size_t column : ListCountedColumns(catalog, table, recipient_))
      source.entity_columns.insert(add_column(column).id);
    rows.hidden_columns = rows.measures = source.columns = GetColumns(rows.plan);
    return rows;
  }

  SummedRows TraceProjection(const PlanPtr& plan) {
    SummedRows rows = TracePlan(plan->inputs[0]);
    std::vector<PlanColumn> columns = plan->columns;
    std::ranges::copy(rows.plan->columns, std::back_inserter(columns));
    rows.plan = MakeProjection(rows.plan, columns, GetDefinitions(plan));
    rows.definitions.merge(GetDefinitions(plan));
    return rows;
  }

  SummedRows TraceJoin(const PlanPtr& plan, const Join& join) {
    SummedRows left = TracePlan(plan->inputs[0]);
    SummedRows right = TracePlan(plan->inputs[1]);
    const EquiJoinKeys keys = GetEquiJoinKeys(join.condition, left.plan, right.plan);
    const bool outputs_right = join.type == JoinType::kInner || join.type == JoinType::kLeft;
    // A filter leaves the rows of chosen customers unmatched, and so without their key.
    const bool is_filtered = SplitConjunction(join.condition).size() != keys.left.size() ||
                             std::ranges::any_of(ListNodes(plan->inputs[1]), [](const PlanPtr& node) {
                               return node->GetIf<Scan>() == nullptr && node->GetIf<Project>() == nullptr;
                             });
    if (join.type == JoinType::kAnti || join.type == JoinType::kLeft ? is_filtered : !outputs_right) {
      PlanPtr subquery = plan->inputs[1];
      const std::optional<ColumnSet> customers = AddCustomerColumns(subquery, keys.right);
      left.has_uncounted_customers |= !customers || !customers->empty();
    }
    if (join.type == JoinType::kInner || (join.type == JoinType::kLeft && right.sources.empty())) {
      if (!IsUnique(right, keys.right)) RepeatRows(left, keys.left, right);
      if (!IsUnique(left, keys.left)) RepeatRows(right, keys.right, left);
    } else if (join.type == JoinType::kSemi && !right.sources.empty()) {
      if (keys.left.size() != 1 || SplitConjunction(join.condition).size() != 1 ||
          right.sources.size() != 1 || !HasForeignDriver(right) ||
          !(HasForeignDriver(left) || IsUnique(left, keys.left)))
        throw DetailError("an IN or EXISTS tests hidden rows other than by one key");
      right.sources = {{.row_key = keys.left[0]}};
      right.measures.clear();
    } else if (join.type == JoinType::kFull || !right.sources.empty()) {
      throw DetailError("an outer join or a subquery can test the absence of a hidden row");
    }
    if (left.sources.empty()) CountCustomers(left, keys.left, right);
    if (right.sources.empty() && outputs_right) CountCustomers(right, keys.right, left);
    std::ranges::copy(right.matches, std::back_inserter(left.matches));
    if (!left.sources.empty()) left.matches.push_back(MakeKeyMatch(keys.left, keys.right, right));
    if (!right.sources.empty()) left.matches.push_back(MakeKeyMatch(keys.right, keys.left, left));
    if (join.type == JoinType::kMark) left.matches.back().looked_up_columns.insert(plan->columns.back().id);
    left.plan = ReplaceInputs(plan, {left.plan, right.plan});
    std::ranges::copy(right.sources, std::back_inserter(left.sources));
    std::ranges::copy(right.conjuncts, std::back_inserter(left.conjuncts));
    AppendOtherConjuncts(join, keys, right.plan, left);
    left.has_computed_match |= right.has_computed_match;
    left.has_uncounted_customers |= right.has_uncounted_customers;
    left.hidden_columns.merge(right.hidden_columns);
    left.measures.merge(right.measures);
    left.definitions.merge(right.definitions);
    return left;
  }

  // Makes `plan` output the entity columns that its private tables declare in `keys`, and returns those that
  // are not in `join_key`, whose other side PlainFormChecker counts. std::nullopt if it cannot output one.
  std::optional<ColumnSet> AddCustomerColumns(PlanPtr& plan, const std::vector<ExpressionPtr>& join_key) {
    const Catalog& catalog = analyzer_.GetCatalog();
    ColumnSet customers;
    std::set<ColumnReference> visited;
    for (const PlanPtr& node : ListNodes(plan)) {
      const auto* scan = node->GetIf<Scan>();
      if (scan == nullptr) continue;
      const TableDefinition& table = catalog.federation.tables.at(scan->table);
      if (table.is_public) continue;
      for (const size_t column : ListEntityColumns(catalog, table, table.keys, recipient_)) {
        const ColumnReference reference{table.name, column};
        const auto extended = AddEntityColumn(plan, {reference}, catalog.federation, next_id_);
        if (!extended || !visited.insert(reference).second) return std::nullopt;
        plan = extended->plan;
        customers.insert(extended->column.id);
      }
    }
    for (const ExpressionPtr& key : join_key) {
      if (const ExpressionPtr value = StripLosslessCasts(key); IsColumn(value))
        customers.erase(value->column);
    }
    return customers;
  }

  // Each cell of `rows` also needs two of the customers of `lookup`, which has no hidden rows and is joined
  // by its `key`.
  void CountCustomers(SummedRows& lookup, const std::vector<ExpressionPtr>& key, SummedRows& rows) {
    std::optional<ColumnSet> customers = AddCustomerColumns(lookup.plan, key);
    rows.has_uncounted_customers |= !customers;
    if (customers) GetDriver(rows).entity_columns.merge(*customers);
  }

  bool IsUnique(const SummedRows& rows, const std::vector<ExpressionPtr>& key) {
    return analyzer_.IsUnique(rows.plan, GetPlainColumns(key));
  }

  // A join by `key` can match each of `rows` with several of `other`.
  void RepeatRows(SummedRows& rows, const std::vector<ExpressionPtr>& key, const SummedRows& other) {
    if (rows.sources.empty()) return;
    if (key.size() != 1 || !IsUnique(rows, key) || !HasForeignDriver(other))
      throw DetailError("a join that is not on a `unique` key can repeat a hidden row");
    rows.measures.clear();
    for (HiddenSource& source : rows.sources) {
      if (!source.row_key) source.row_key = key[0];
    }
  }

  const std::set<std::string>& hidden_tables_;
  const std::string& recipient_;
  PlanAnalyzer& analyzer_;
  ColumnId& next_id_;
};

}  // namespace

std::multiset<std::string> ListHiddenScans(const PlanPtr& plan, const std::set<std::string>& hidden_tables) {
  std::multiset<std::string> tables;
  const auto* scan = plan->GetIf<Scan>();
  if (scan != nullptr && hidden_tables.contains(scan->table)) tables.insert(scan->table);
  for (const PlanPtr& input : plan->inputs) tables.merge(ListHiddenScans(input, hidden_tables));
  return tables;
}

void AddEntityColumns(const ColumnSet& columns, SummedRows& rows) {
  for (const ColumnId column : columns) {
    for (HiddenSource& source : rows.sources) {
      if (source.columns.contains(column)) source.entity_columns.insert(column);
    }
    if (!rows.hidden_columns.contains(column) && GetColumns(rows.plan).contains(column))
      GetDriver(rows).entity_columns.insert(column);
  }
}

SummedRows TraceSummedRows(const PlanPtr& plan, const std::set<std::string>& hidden_tables,
                           const std::string& recipient, PlanAnalyzer& analyzer, ColumnId& next_id) {
  return RowTracer(hidden_tables, recipient, analyzer, next_id).TracePlan(plan);
}

}  // namespace tercet
