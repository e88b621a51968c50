#include "runtime/job_description.h"

#include "runtime/support/state_delta.h"

namespace tercet {

std::string SerializeJobDescription(const JobDescription& description) {
  std::string bytes;
  nlohmann::json::to_cbor(EncodeValue(description), bytes);
  return bytes;
}

JobDescription ParseJobDescription(std::string_view bytes) {
  return DecodeValue<JobDescription>(nlohmann::json::from_cbor(bytes));
}

}  // namespace tercet
