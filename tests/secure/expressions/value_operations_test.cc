#include "secure/value_operations.h"

#include <gmock/gmock.h>

#include <limits>

#include "common/error.h"
#include "tests/secure/support/expression_rows.h"

namespace tercet {
namespace {

using testing::ElementsAre;

const SqlValue kNull;
const ValueBounds kAmountBounds = {.range = {-1000, 1000}};

class ValueOperationsTest : public testing::Test {
 protected:
  SecretValue AddAmounts(InputForm form) {
    return table_.AddColumn(kBigintType, kAmountBounds, {BigInt(-7), kNull, BigInt(0), BigInt(900)}, form);
  }

  SecretValue Evaluate(const ExpressionPtr& expression, const std::map<ColumnId, SecretValue>& columns) {
    return EvaluateExpression(rows_.GetBuilder(), database_, rows_.GetShape(), expression, columns, {},
                              errors_);
  }

  // The number of rows with a smaller sort key, for each row.
  std::vector<int64_t> RankRows(const SecretValue& value, bool is_descending, bool are_nulls_first) {
    const std::vector<BigInt> keys = table_.OpenBits(rows_.GetSortKey(value, is_descending, are_nulls_first));
    std::vector<int64_t> ranks;
    ranks.reserve(keys.size());
    for (const BigInt& key : keys) {
      ranks.push_back(std::ranges::count_if(keys, [&](const BigInt& other) { return other < key; }));
    }
    return ranks;
  }

  SecretRows table_{4};
  const RowOperations& rows_ = table_.GetOperations();
  PublicDatabase database_{Catalog{}};
  std::vector<RowError> errors_;
};

TEST_F(ValueOperationsTest, MaskZeroesNullAndExcludedRows) {
  const Condition condition = table_.AddCondition({true, true, true, false});
  for (const ShareKind kind : {ShareKind::kArithmetic, ShareKind::kBoolean}) {
    const SecretValue masked = rows_.Mask(AddAmounts({kind}), condition);
    EXPECT_THAT(table_.OpenColumn(masked).values, ElementsAre(BigInt(-7), kNull, BigInt(0), kNull));
    EXPECT_THAT(table_.OpenBits(rows_.GetBits(masked)), ElementsAre(2048 - 7, 0, 0, 0));
  }
  const SecretValue constant = rows_.Mask(MakeConstantValue(BigInt(5), kBigintType), condition);
  EXPECT_THAT(table_.OpenColumn(constant).values, ElementsAre(BigInt(5), BigInt(5), BigInt(5), kNull));
  EXPECT_EQ(constant.bounds.range, (Range{0, 5}));
}

TEST_F(ValueOperationsTest, MaskSkipsTermsThatAreAlreadyApplied) {
  const SecretValue amounts = AddAmounts({ShareKind::kArithmetic, true});
  EXPECT_EQ(rows_.Mask(amounts, amounts.not_null).arithmetic, amounts.arithmetic);

  const Condition condition = Conjoin(table_.AddCondition({true, true, false, false}), amounts.not_null);
  const SecretValue masked = rows_.Mask(amounts, condition);
  const SecretValue flag = MakeBooleanValue(rows_.GetBuilder(), condition);
  EXPECT_EQ(rows_.TestTrue(flag), condition);
  EXPECT_EQ(rows_.Mask(masked, rows_.TestTrue(flag)).arithmetic, masked.arithmetic);
}

TEST_F(ValueOperationsTest, ProductsKeepAllZeroTermsAndSumsTheCommonOnes) {
  const std::map<ColumnId, SecretValue> columns = {{0, AddAmounts({ShareKind::kArithmetic, true})},
                                                   {1, AddAmounts({ShareKind::kArithmetic, true})}};
  const ExpressionPtr first = MakeColumn(0, kBigintType);
  const ExpressionPtr product =
      MakeFunction(Function::kExactMultiply, {first, MakeColumn(1, kBigintType)}, kHugeintType);
  EXPECT_EQ(Evaluate(product, columns).zero_unless, Conjoin(columns.at(0).not_null, columns.at(1).not_null));
  const SecretValue sum =
      Evaluate(MakeFunction(Function::kExactAdd, {product, first}, kHugeintType), columns);
  EXPECT_EQ(sum.zero_unless, columns.at(0).not_null);
  EXPECT_THAT(table_.OpenColumn(sum).values, ElementsAre(BigInt(42), kNull, BigInt(0), BigInt(810'900)));
}

TEST_F(ValueOperationsTest, CoalesceWithZeroIsFreeWhereNullsAreZero) {
  const SecretValue amounts = AddAmounts({ShareKind::kArithmetic, true});
  const SecretValue result =
      Evaluate(MakeFunction(Function::kCoalesce,
                            {MakeColumn(0, kBigintType), MakeConstant(BigInt(0), kBigintType)}, kBigintType),
               {{0, amounts}});
  EXPECT_EQ(result.arithmetic, amounts.arithmetic);
  EXPECT_TRUE(result.not_null.IsTrue());
}

TEST_F(ValueOperationsTest, PredicatesThatConstantsOrBoundsDecideAreConstants) {
  const std::map<ColumnId, SecretValue> columns = {{0, AddAmounts({})},
                                                   {1, MakeConstantValue("bank1", kVarcharType)}};
  const auto exceed = [](int limit) {
    return MakePredicate(Function::kGreater,
                         {MakeColumn(0, kBigintType), MakeConstant(BigInt(limit), kBigintType)});
  };
  const ExpressionPtr is_other_bank =
      MakePredicate(Function::kEqual, {MakeColumn(1, kVarcharType), MakeConstant("bank2", kVarcharType)});
  EXPECT_EQ(Evaluate(MakeConjunction({exceed(0), is_other_bank}), columns).constant, SqlValue(BigInt(0)));
  EXPECT_TRUE(rows_.TestTrue(Evaluate(exceed(1000), columns)).is_false);
  EXPECT_EQ(
      Evaluate(MakeFunction(Function::kUpper, {MakeColumn(1, kVarcharType)}, kVarcharType), columns).constant,
      SqlValue("BANK1"));
}

TEST_F(ValueOperationsTest, CaseOverStringConstantsHasADictionary) {
  const ExpressionPtr is_null = MakePredicate(Function::kIsNull, {MakeColumn(0, kBigintType)});
  const SecretValue result =
      Evaluate(MakeCase({is_null, MakeConstant("none", kVarcharType), MakeConstant("some", kVarcharType)}),
               {{0, AddAmounts({})}});
  EXPECT_EQ(rows_.GetBuilder().GetBitWidth(rows_.GetBits(result)), 1U);
  EXPECT_THAT(table_.OpenColumn(result).values, ElementsAre("some", "none", "some", "some"));
}

TEST_F(ValueOperationsTest, ReencodesStringsBetweenAllEncodings) {
  const std::vector<SqlValue> values = {"b", kNull, "", "abc"};
  const std::vector<ValueBounds> encodings = {{.max_length = 3},
                                              {.max_length = 9},
                                              MakeDomainBounds({"", "abc", "b"}),
                                              MakeDomainBounds({"", "a", "abc", "b", "longer"})};
  for (const ValueBounds& source : encodings) {
    for (const ValueBounds& target : encodings) {
      EXPECT_EQ(table_
                    .OpenColumn(rows_.Reencode(
                        table_.AddColumn(kVarcharType, source, values, {.are_nulls_zero = true}), target))
                    .values,
                values);
    }
  }
}

TEST_F(ValueOperationsTest, SortKeysFollowOrderBy) {
  const SecretValue amounts = AddAmounts({ShareKind::kArithmetic});
  EXPECT_THAT(RankRows(amounts, false, false), ElementsAre(0, 3, 1, 2));
  EXPECT_THAT(RankRows(amounts, true, true), ElementsAre(3, 0, 2, 1));
  const SecretValue doubles =
      table_.AddColumn(kDoubleType, {}, {std::numeric_limits<double>::quiet_NaN(), -0.0, 0.0, -2.5});
  EXPECT_THAT(RankRows(doubles, false, false), ElementsAre(3, 1, 1, 0));
  const SecretValue strings = table_.AddColumn(kVarcharType, {.max_length = 2}, {kNull, "b", kNull, "ab"});
  EXPECT_THAT(RankRows(strings, true, false), ElementsAre(2, 0, 2, 1));
}

TEST_F(ValueOperationsTest, TestsNonzeroArithmeticValues) {
  const SecretValue amounts = AddAmounts({ShareKind::kArithmetic, true});
  EXPECT_THAT(table_.OpenBits(rows_.GetBit(rows_.TestNonzero(*amounts.arithmetic, kAmountBounds.range))),
              ElementsAre(1, 0, 0, 1));
}

TEST_F(ValueOperationsTest, TheErrorFunctionFailsOnlyRowsThatReachIt) {
  const ExpressionPtr amount = MakeColumn(0, kBigintType);
  const ExpressionPtr failure =
      MakeFunction(Function::kError, {MakeConstant("too large", kVarcharType)}, kBigintType);
  const SecretValue result =
      Evaluate(MakeCase({MakePredicate(Function::kGreater, {amount, MakeConstant(BigInt(1), kBigintType)}),
                         failure, amount}),
               {{0, AddAmounts({})}});
  ASSERT_EQ(errors_.size(), 1U);
  const OpenedColumn opened = table_.OpenColumn(result, errors_[0].condition);
  EXPECT_THAT(opened.conditions, ElementsAre(false, false, false, true));
  EXPECT_THAT(opened.values, ElementsAre(BigInt(-7), kNull, BigInt(0), kNull));
}

TEST_F(ValueOperationsTest, RefusesAFunctionWithoutACircuitAndNamesIt) {
  const SecretValue names = table_.AddColumn(kVarcharType, {.max_length = 8}, {"a", "b", "c", "d"});
  EXPECT_THAT(
      [&] {
        Evaluate(MakeFunction(Function::kMd5, {MakeColumn(0, kVarcharType)}, kVarcharType), {{0, names}});
      },
      testing::ThrowsMessage<UserError>(
          testing::AllOf(testing::HasSubstr("md5(VARCHAR)"), testing::HasSubstr("`domains`"))));
}

}  // namespace
}  // namespace tercet
