// Every message type of the runtime.
#pragma once

#include "net/message_type.h"

namespace tercet {

// Updates of the states in records.h.
inline constexpr MessageType kUpdateWorkerReport{.name = "runtime.worker_report",
                                                 .sender_roles = {Role::kWorker}};
// The heartbeat of a worker that encrypts its stored files before it starts. It has no content.
inline constexpr MessageType kReportEncryption{.name = "runtime.encrypting", .sender_roles = {Role::kWorker}};
inline constexpr MessageType kUpdateWorkerAssignment{.name = "runtime.worker_assignment",
                                                     .sender_roles = {Role::kCoordinator}};
inline constexpr MessageType kUpdateOrganizationReport{.name = "runtime.organization_report",
                                                       .sender_roles = {Role::kCoordinator},
                                                       .request_class = EgressClass::kControl,
                                                       .response_class = EgressClass::kControl};
inline constexpr MessageType kUpdateSchedule{.name = "runtime.schedule",
                                             .sender_roles = {Role::kCoordinator},
                                             .request_class = EgressClass::kControl,
                                             .response_class = EgressClass::kControl};

// Reads inside an organization.
inline constexpr MessageType kReadJobDescription{
    .name = "runtime.read_job", .sender_roles = {Role::kWorker}, .has_bulk_response = true};
inline constexpr MessageType kReadWorkerFile{.name = "runtime.read_file",
                                             .sender_roles = {Role::kCoordinator, Role::kWorker},
                                             .has_bulk_response = true};
inline constexpr MessageType kReadBundleSections{
    .name = "runtime.read_bundle_sections", .sender_roles = {Role::kWorker}, .has_bulk_response = true};
inline constexpr MessageType kReadCheckpoints{.name = "runtime.read_checkpoints",
                                              .sender_roles = {Role::kCoordinator, Role::kWorker},
                                              .has_bulk_response = true};

// Messages between the participants of a secret run. Senders push them; nobody can request shares.
inline constexpr MessageType kDeliverShares{
    .name = "runtime.shares", .sender_roles = {Role::kWorker}, .request_class = EgressClass::kShares};
inline constexpr MessageType kDeliverIndexKeys{.name = "runtime.index_keys",
                                               .sender_roles = {Role::kWorker},
                                               .request_class = EgressClass::kAnnotatedColumn};

}  // namespace tercet
