// A file of separately authenticated chunks, so that any range can be read (format: docs/encryption.md).
#pragma once

#include <optional>

#include "common/error.h"
#include "common/random_access_file.h"

namespace tercet {

// The content of a file is damaged. A wrong key never causes it.
class CorruptFileError : public EnvironmentError {
 public:
  using EnvironmentError::EnvironmentError;
};

// 16 hexadecimal digits, which are no secret.
std::string ComputeKeyId(std::string_view data_key);
// The ID of the data key of `raw_file`, unless it lacks an intact header.
std::optional<std::string> ReadKeyId(const ReadableFile& raw_file);
// Whether the bytes of a raw file start with an intact header.
bool HasEncryptionHeader(std::string_view content);

// Both return the plaintext's view of `raw_file`, which is thread-safe and buffers no writes. A write
// replaces whole chunks, so a crash during it may damage synced bytes of the same chunk.

// `raw_file` must be empty, readable and writable.
std::unique_ptr<RandomAccessFile> CreateEncryptedFile(std::unique_ptr<RandomAccessFile> raw_file,
                                                      std::string_view data_key);
// Returns `raw_file` itself if it lacks an intact header; the checksum of its content then tells plaintext
// from damage. Throws EnvironmentError if it has another key.
std::unique_ptr<RandomAccessFile> OpenEncryptedFile(std::unique_ptr<RandomAccessFile> raw_file,
                                                    std::string_view data_key);

}  // namespace tercet
