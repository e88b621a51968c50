#include "server/feedback/protocol.h"

#include <fmt/format.h>

#include <algorithm>

#include "common/crypto.h"
#include "common/encoding.h"
#include "mpc/shares.h"

namespace tercet {

namespace {

std::string_view ViewField(const ShareMessage& field) {
  return {reinterpret_cast<const char*>(field.bytes.data()), field.bytes.size()};
}

}  // namespace

std::string HashFields(const std::vector<ShareMessage>& fields) {
  Sha256 digest;
  for (const ShareMessage& field : fields) digest.Update(ViewField(field));
  return digest.Finish();
}

PartShares ExtractRepairComponent(const PartShares& shares, int party, int other_party) {
  PartShares component{shares.columns};
  for (const ShareMessage& field : shares.fields)
    component.fields.push_back(ExtractRepairMessage(DeserializeShares(field.bytes), party, other_party));
  return component;
}

PartShares ExtractReleasedComponent(const PartShares& shares, int party) {
  PartShares component = ExtractRepairComponent(shares, party, GetNextParty(party));
  component.tag = HashFields(ExtractRepairComponent(shares, party, GetPreviousParty(party)).fields);
  return component;
}

std::string SerializePartShares(const PartShares& shares) {
  std::string bytes;
  AppendString(bytes, EncodeBody(SharedOutput{shares.columns}).payload.GetBytes());
  AppendInteger(bytes, shares.fields.size());
  for (const ShareMessage& field : shares.fields) AppendString(bytes, ViewField(field));
  AppendString(bytes, shares.tag);
  return bytes;
}

PartShares ParsePartShares(std::string_view bytes) {
  BinaryReader reader(bytes);
  PartShares shares{ConvertBody<SharedOutput>(DecodeBody(Payload(std::string(reader.ReadString())))).columns};
  for (uint64_t count = reader.ReadInteger(); count > 0; --count) {
    const std::string_view field = reader.ReadString();
    shares.fields.push_back({{field.begin(), field.end()}});
  }
  if (!reader.IsAtEnd()) shares.tag = reader.ReadString();
  return shares;
}

PartShares FetchPart(Transport& transport, const PartitionLocation& location, const MessageType& type,
                     const PartRequest& request, const std::stop_token& stop_token) {
  std::string cause = "no live worker has them";
  // The first round passes over a worker with a blocked disk, and the second one waits for a slow link.
  constexpr std::chrono::seconds kFirstRoundTimeout{10};
  for (size_t round = location.addresses.size() > 1 ? 0 : 1; round < 2; ++round) {
    CallOptions options{.stop_token = stop_token};
    if (round == 0) options.timeout = kFirstRoundTimeout;
    for (const std::string& address : location.addresses) {
      try {
        const Message response =
            transport.Call({location.party, address}, type, EncodeBody(request), options);
        if (response.payload.size() > 0) return ParsePartShares(response.payload.GetBytes());
      } catch (const EnvironmentError& error) {
        cause = error.what();
      }
    }
  }
  throw EnvironmentError(fmt::format("waiting for the feedback shares of {} ({})", location.party, cause));
}

void to_json(nlohmann::json& json, const OpenedPartition& partition) {
  json = SharedOutput{partition.columns};
  json["attempt_id"] = partition.attempt_id;
  json["partition_count"] = partition.partition_count;
  for (const ClearColumn& field : partition.fields) {
    const auto* bytes = reinterpret_cast<const uint8_t*>(field.limbs.data());
    json["fields"].push_back(
        {{"row_count", field.row_count},
         {"bit_width", field.bit_width},
         {"limbs", nlohmann::json::binary({bytes, bytes + std::span(field.limbs).size_bytes()})}});
  }
}

void from_json(const nlohmann::json& json, OpenedPartition& partition) {
  partition = {json.at("attempt_id"), json.at("partition_count"), json.get<SharedOutput>().columns};
  for (const nlohmann::json& field : json.at("fields")) {
    ClearColumn& column =
        partition.fields.emplace_back(ClearColumn::MakeZeros(field.at("row_count"), field.at("bit_width")));
    const std::vector<uint8_t>& bytes = field.at("limbs").get_binary();
    if (bytes.size() != std::span(column.limbs).size_bytes())
      throw EnvironmentError("the size of a feedback field differs from its row_count and bit_width");
    std::ranges::copy(bytes, reinterpret_cast<uint8_t*>(column.limbs.data()));
  }
}

}  // namespace tercet
