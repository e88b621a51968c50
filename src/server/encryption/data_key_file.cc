#include "server/encryption/data_key_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <array>
#include <sstream>
#include <thread>

#include "catalog/toml_entry.h"
#include "common/child_process.h"
#include "common/crypto.h"
#include "common/encryption/cipher.h"
#include "common/encryption/encrypted_file.h"

namespace tercet {
namespace {

namespace fs = std::filesystem;

constexpr int64_t kVersion = 1;
constexpr std::string_view kWrappingContext = "tercet data key 1";
constexpr std::chrono::seconds kCommandTimeout{60};
constexpr std::chrono::milliseconds kCommandPollInterval{5};
constexpr size_t kMaxKeyTextBytes = 4096;

// Non-blocking, so a command that prints far more than a key fails.
struct Pipe {
  Pipe() {
    if (pipe2(descriptors.data(), O_CLOEXEC | O_NONBLOCK) != 0)
      throw std::system_error(errno, std::generic_category(), "cannot create a pipe");
  }
  ~Pipe() {
    for (const int descriptor : descriptors) close(descriptor);
  }
  Pipe(const Pipe&) = delete;
  Pipe& operator=(const Pipe&) = delete;

  std::array<int, 2> descriptors{};
};

std::string RunKeyCommand(const std::string& command, const fs::path& working_directory) {
  const Pipe output;
  ChildProcess process(
      {"/bin/sh", "-c", "exec </dev/null && cd \"$1\" || exit\n" + command, "key_command", working_directory},
      STDIN_FILENO, output.descriptors[1]);
  const auto deadline = std::chrono::steady_clock::now() + kCommandTimeout;
  while (!process.PollWaitStatus()) {
    if (std::chrono::steady_clock::now() > deadline)
      throw EnvironmentError(fmt::format("the key_command did not end within {} s", kCommandTimeout.count()));
    std::this_thread::sleep_for(kCommandPollInterval);
  }
  if (const int wait_status = process.PollWaitStatus().value(); wait_status != 0)
    throw EnvironmentError("cannot read the master key: the key_command " + DescribeWaitStatus(wait_status));
  std::string text(kMaxKeyTextBytes, '\0');
  text.resize(std::max<ssize_t>(0, read(output.descriptors[0], text.data(), text.size())));
  return text;
}

std::string ReadKeyFile(const fs::path& path) {
  try {
    const auto file = OpenRawFile(path, O_RDONLY | O_NONBLOCK);
    return file->ReadRange(0, std::min(file->GetSize(), kMaxKeyTextBytes));
  } catch (const EnvironmentError& error) {
    throw UserError(fmt::format("cannot read the master key: {}", error.what()));
  }
}

std::string DescribeSource(const MasterKeySource& source) {
  return source.file.empty() ? "the output of the key_command" : "the key_file " + source.file.string();
}

// No message quotes the text, which may be a secret.
std::string ReadMasterKey(const MasterKeySource& source, const fs::path& data_key_path) {
  const fs::path base_directory = data_key_path.parent_path();
  std::istringstream text(source.file.empty() ? RunKeyCommand(source.command, base_directory)
                                              : ReadKeyFile(base_directory / source.file));
  std::string digits;
  for (std::string word; text >> word;) digits += word;
  if (digits.size() != 2 * Cipher::kKeyBytes ||
      digits.find_first_not_of("0123456789abcdefABCDEF") != std::string::npos) {
    throw UserError(
        fmt::format("{} must be a master key of 64 hexadecimal digits, as from `openssl rand -hex 32`",
                    DescribeSource(source)));
  }
  return DecodeHex(digits);
}

}  // namespace

fs::path GetDataKeyPath(const fs::path& directory) {
  return fs::absolute(directory / "encryption" / "data_key.toml");
}

std::optional<std::string> LoadDataKey(const fs::path& directory) {
  const fs::path path = GetDataKeyPath(directory);
  if (!GetSystemFileSystem().Exists(path)) return std::nullopt;
  const toml::table document = ParseToml(ReadFile(path), path);
  const TomlEntry root(document, path);
  if (root.GetMember("version").GetPositiveInteger() != kVersion)
    root.GetMember("version").Fail("needs a later release");
  root.CheckKeys({"version", "key_file", "key_command", "data_key_id", "wrapped_data_key"});
  MasterKeySource source;
  if (const auto entry = root.FindMember("key_file")) source.file = entry->GetString();
  if (const auto entry = root.FindMember("key_command")) source.command = entry->GetString();
  if (source.file.empty() == source.command.empty()) root.Fail("expected either key_file or key_command");
  const TomlEntry wrapped_key = root.GetMember("wrapped_data_key");
  const std::string digits = wrapped_key.GetString();
  if (digits.size() != 2 * (Cipher::kKeyBytes + Cipher::kOverheadBytes) ||
      digits.find_first_not_of("0123456789abcdef") != std::string::npos)
    wrapped_key.Fail("is damaged; restore the file from another machine or a backup");
  std::string data_key(Cipher::kKeyBytes, '\0');
  if (!Cipher(ReadMasterKey(source, path), kWrappingContext)
           .DecryptMessage(DecodeHex(digits), "", data_key.data())) {
    throw UserError(fmt::format(
        "wrong master key: {} does not decrypt {}; supply the key that `tercet set-key` was last given",
        DescribeSource(source), path.string()));
  }
  return data_key;
}

void SaveDataKey(const std::string& data_key, const MasterKeySource& source, const fs::path& directory) {
  const fs::path path = GetDataKeyPath(directory);
  GetSystemFileSystem().CreateDirectories(path.parent_path());
  const std::string master_key = ReadMasterKey(source, path);
  if (ReadMasterKey(source, path) != master_key)
    throw UserError(fmt::format("{} must be the same master key each time", DescribeSource(source)));
  std::string wrapped_key(data_key.size() + Cipher::kOverheadBytes, '\0');
  Cipher(master_key, kWrappingContext).EncryptMessage(data_key, "", wrapped_key.data());
  toml::table document{{"version", kVersion},
                       {"data_key_id", ComputeKeyId(data_key)},
                       {"wrapped_data_key", EncodeHex(wrapped_key)}};
  if (source.file.empty()) {
    document.insert("key_command", source.command);
  } else {
    document.insert("key_file", source.file.string());
  }
  std::ostringstream text;
  text << "# Back up this file: the nodes' state cannot be decrypted without it (docs/encryption.md).\n"
       << document << '\n';
  WriteFileAtomically(path, text.view(), GetSystemFileSystem(), WriteMode::kTruncateOwnerOnly);
}

}  // namespace tercet
