#include "plan/visibility_verifier.h"

#include <gtest/gtest.h>

#include "common/error.h"
#include "compiler/import/importer.h"
#include "plan/public_database.h"
#include "tests/compiler/support/sql_corpus.h"

namespace tercet {
namespace {

class VisibilityVerifierTest : public ::testing::Test {
 protected:
  PlanPtr ImportPlan(const std::string& sql) { return ImportQuery(database_, catalog_, sql).root; }
  void VerifyRewrite(const PlanPtr& rewritten) {
    VerifyVisibility(ImportPlan("SELECT sum(cost) FROM visits"), rewritten, analyzer_, "test");
  }

 private:
  const Catalog& catalog_ = GetSqlDataSet("clinics").catalog;
  PublicDatabase database_{catalog_};
  PlanAnalyzer analyzer_{catalog_, database_};
};

TEST_F(VisibilityVerifierTest, AcceptsTheOwnerColumn) {
  EXPECT_NO_THROW(VerifyRewrite(ImportPlan("SELECT sum(cost) FROM visits GROUP BY site")));
}

TEST_F(VisibilityVerifierTest, RejectsFurtherColumnsAndTables) {
  EXPECT_THROW(VerifyRewrite(ImportPlan("SELECT sum(cost) FROM visits GROUP BY patient_id")), InternalError);
  EXPECT_THROW(VerifyRewrite(ImportPlan("SELECT count(*) FROM patients")), InternalError);
}

TEST_F(VisibilityVerifierTest, RejectsOwnerOperatorOnSecretRows) {
  const PlanPtr secret = ImportPlan("SELECT sum(cost) FROM visits");
  const Aggregate per_owner{.groups = MakeColumns(secret->columns), .is_per_owner = true};
  EXPECT_THROW(VerifyRewrite(MakeNode(per_owner, {secret}, secret->columns)), InternalError);
}

}  // namespace
}  // namespace tercet
