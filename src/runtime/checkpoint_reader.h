// Reads checkpoint sections from a worker of the same organization.
#pragma once

#include <stop_token>
#include <string>
#include <vector>

#include "net/payload.h"
#include "runtime/records.h"

namespace tercet {

class Transport;

struct SectionAddress {
  TaskIndex task = 0;
  AttemptId attempt = 0;
  size_t section = 0;

  using Self = SectionAddress;
  static constexpr auto kFields = std::tuple(&Self::task, &Self::attempt, &Self::section);
  bool operator==(const SectionAddress&) const = default;
};

struct SectionRequest {
  std::string job_id;
  std::vector<SectionAddress> sections;

  static constexpr auto kFields = std::tuple(&SectionRequest::job_id, &SectionRequest::sections);
  bool operator==(const SectionRequest&) const = default;
};

// One byte list of serialized shares per section. Blocks. Throws EnvironmentError unless the worker at
// `address` has intact checkpoints of exactly these attempts.
std::vector<Payload> FetchSections(Transport& transport, const std::string& address,
                                   const SectionRequest& request, const std::stop_token& stop_token);

}  // namespace tercet
