// The options of `tercet init`.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <set>
#include <string>
#include <vector>

namespace tercet {

struct InitOptions {
  std::string organization;
  std::filesystem::path directory;
  std::filesystem::path federation_file;
  std::string coordinator_address;
  std::string standby_address;
  std::string gateway_address;
  std::filesystem::path ca_certificate_file;
  std::vector<std::string> worker_addresses;
  std::string witness_name;  // of a worker; empty: the default
  std::vector<std::string> analysts;
  std::vector<std::string> loaders;
  std::set<std::string> revoked_names;
  bool renews_certificates = false;
  std::filesystem::path policy_file;
  std::optional<uint16_t> postgres_port;
  std::optional<uint16_t> web_port;
  std::string metrics_host = "127.0.0.1";
};

}  // namespace tercet
