// The messages that carry shares of a committed output (I12), and the form in which a party stores them.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "mpc/share_message.h"
#include "plan/batch_plan.h"
#include "server/api/api_json.h"
#include "server/api/method.h"

namespace tercet {

// The public layout travels with the shares, so that an answer can be opened again after the policy or the
// compiler has changed.
struct SharedOutput {
  std::vector<OutputColumn> columns;
  ShareMessage shares;
};
void to_json(nlohmann::json& json, const SharedOutput& output);
void from_json(const nlohmann::json& json, SharedOutput& output);

inline constexpr size_t kMaxConcurrentOutputs = 32;  // being confirmed, opened or repaired

// Ends the UserError of an output that two parties lack.
inline constexpr std::string_view kLostSharesSuffix = "have lost their shares of the output";

// The egress label of kRepairOutput. That of kReleaseOutput is the query's name.
inline std::string GetRepairLabel(const std::string& query_name) { return "repair of " + query_name; }

// That of kGetOverflowShares.
inline std::string GetOverflowLabel(const std::string& query_name) { return "overflow bit of " + query_name; }

struct OutputRequest {
  std::string batch_id;
  size_t query = 0;
  bool is_error_class = false;  // for kRepairOutput: of the ExtractErrorShares of a purged output
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(OutputRequest, batch_id, query, is_error_class)

// No call has a timeout, since its duration depends on the link. It fails with a silent connection.

// From the recipient to a computing party, for all of its shares. UserError means that they are lost for
// good.
inline constexpr Method<OutputRequest, SharedOutput> kReleaseOutput{
    {.name = "output.release",
     .sender_roles = {Role::kCoordinator},
     .request_class = EgressClass::kControl,
     .response_class = EgressClass::kOutputShares,
     .has_public_errors = true,
     .has_bulk_response = true,
     .allows_former_members = true}};

// Likewise, for the ExtractErrorShares of a purged output.
inline constexpr Method<OutputRequest, SharedOutput> kReleaseErrorClass{
    {.name = "output.release_error_class",
     .sender_roles = {Role::kCoordinator},
     .request_class = EgressClass::kControl,
     .response_class = EgressClass::kOutputShares,
     .has_public_errors = true,
     .allows_former_members = true}};

// Between computing parties, for the one component that both held. UserError means that the callee lacks it
// too.
inline constexpr Method<OutputRequest, SharedOutput> kRepairOutput{{.name = "output.repair",
                                                                    .sender_roles = {Role::kCoordinator},
                                                                    .request_class = EgressClass::kControl,
                                                                    .response_class = EgressClass::kShares,
                                                                    .has_public_errors = true,
                                                                    .has_bulk_response = true}};

// Between computing parties, for the callee's shares of the partition overflow bit, which is public (I6).
inline constexpr Method<OutputRequest, SharedOutput> kGetOverflowShares{
    {.name = "output.overflow_shares",
     .sender_roles = {Role::kCoordinator},
     .request_class = EgressClass::kControl,
     .response_class = EgressClass::kShares,
     .has_public_errors = true}};

// From the recipient to a computing party, which opens that bit and logs an OverflowConfirmationRecord.
// UserError means that the bit is clear, or that its shares are lost or purged.
inline constexpr Method<OutputRequest, NoBody> kConfirmOverflow{{.name = "output.confirm_overflow",
                                                                 .sender_roles = {Role::kCoordinator},
                                                                 .request_class = EgressClass::kControl,
                                                                 .has_public_errors = true}};

// From a recipient that has yet to catch up to a computing party, with a batch's ID, for what the party's log
// has of that batch. The party answers also while the log is stalled.
struct PurgeState {
  std::string storage_key;  // empty if the batch is unknown
  bool is_purged = false;
  bool may_be_replaced = false;  // a standby party exists, and the responder knows of no replacement
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(PurgeState, storage_key, is_purged, may_be_replaced)
inline constexpr Method<std::string, PurgeState> kGetPurgeState{{.name = "output.get_purge_state",
                                                                 .sender_roles = {Role::kCoordinator},
                                                                 .request_class = EgressClass::kControl,
                                                                 .response_class = EgressClass::kControl,
                                                                 .allows_former_members = true,
                                                                 .allows_other_parties = true}};

}  // namespace tercet
