#include "secure/operators/row_operators.h"

#include <algorithm>

namespace tercet {

SecretTable FilterTable(SecureContext& context, SecretTable table, const ExpressionPtr& predicate) {
  const std::vector<ExpressionPtr> conjuncts = SplitConjunction(predicate);
  for (Block& block : table.blocks) block.is_valid = context.TestConjuncts(block, conjuncts);
  return table;
}

SecretTable ProjectTable(SecureContext& context, const SecretTable& table,
                         const std::vector<ExpressionPtr>& expressions,
                         const std::vector<PlanColumn>& columns) {
  SecretTable result{.index = table.index};
  for (const Block& block : table.blocks) {
    Block& projected = result.blocks.emplace_back(Block{block.shape, block.is_valid, {}, block.space});
    for (size_t index = 0; index < columns.size(); ++index) {
      projected.columns.emplace(columns[index].id, context.Evaluate(block, expressions[index]));
    }
  }
  for (const ColumnSet& aliases : table.key_columns) {
    ColumnSet& projected = result.key_columns.emplace_back();
    for (size_t index = 0; index < columns.size(); ++index) {
      const Expression& expression = *expressions[index];
      if (expression.kind == ExpressionKind::kColumn && aliases.contains(expression.column)) {
        projected.insert(columns[index].id);
      }
    }
  }
  return result;
}

SecretTable UniteTables(std::vector<SecretTable> tables) {
  MoveToCommonIndex(tables);
  SecretTable result{.index = tables.front().index, .key_columns = tables.front().key_columns};
  for (const SecretTable& table : tables) {
    std::ranges::copy(table.blocks, std::back_inserter(result.blocks));
    if (table.index != result.index) {
      result.index = nullptr;
      result.key_columns.clear();
    }
    for (size_t position = 0; position < result.key_columns.size(); ++position) {
      std::erase_if(result.key_columns[position],
                    [&](ColumnId column) { return !table.key_columns[position].contains(column); });
    }
  }
  return result;
}

std::vector<Block> SplitByValue(const SecureContext& context, const std::vector<Block>& blocks,
                                ColumnId column) {
  std::vector<Block> result;
  for (const Block& block : blocks) {
    const RowOperations rows = context.GetRows(block.shape);
    const SecretValue& value = block.columns.at(column);
    for (const SqlValue& possible_value : ListPossibleValues(UniteColumnBounds({block}, column))) {
      const SecretValue constant = MakeConstantValue(possible_value, value.type);
      Block& part = result.emplace_back(block);
      part.is_valid =
          Conjoin(block.is_valid, rows.TestTrue(rows.Compare(Function::kIsNotDistinctFrom, value, constant)));
      part.columns[column] = constant;
    }
  }
  return result;
}

}  // namespace tercet
