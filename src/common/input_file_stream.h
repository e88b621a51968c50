// Replaces std::ifstream, which repeats a read without end while it fails with EINTR.
#pragma once

#include <cerrno>
#include <filesystem>
#include <istream>
#include <memory>
#include <vector>

namespace tercet {

class RandomAccessFile;

// Returns the result of `call_system`, which is repeated a limited number of times while it fails with EINTR.
template <typename Function>
auto RetryInterruptedCall(const Function& call_system) {
  constexpr int kMaxAttemptCount = 100;
  for (int attempt_count = 1;; ++attempt_count) {
    const auto result = call_system();
    if (result >= 0 || errno != EINTR || attempt_count == kMaxAttemptCount) return result;
  }
}

// A failed open sets failbit, and a failed read badbit. Both leave the cause in errno. It decrypts the
// files of common/encryption/state_encryption.h, and reports their damage as EIO.
class InputFileStream : public std::istream {
 public:
  explicit InputFileStream(const std::filesystem::path& path);

  bool IsOpen() const { return buffer_.IsOpen(); }

 private:
  class Buffer : public std::streambuf {
   public:
    explicit Buffer(const std::filesystem::path& path);
    ~Buffer() override;
    Buffer(const Buffer&) = delete;
    Buffer& operator=(const Buffer&) = delete;

    bool IsOpen() const { return descriptor_ >= 0; }

   protected:
    int_type underflow() override;
    std::streamsize xsgetn(char* target, std::streamsize byte_count) override;
    pos_type seekoff(off_type offset, seekdir direction, openmode mode) override;
    pos_type seekpos(pos_type position, openmode mode) override;

   private:
    std::streamsize ReadBytes(char* target, std::streamsize max_byte_count);
    off_t SeekFile(off_t offset, int origin);
    const RandomAccessFile& OpenEncryptedPath();

    std::vector<char> bytes_;
    const std::filesystem::path encrypted_path_;  // empty for any other file
    std::unique_ptr<RandomAccessFile> encrypted_file_;
    off_t plaintext_offset_ = 0;
    const int descriptor_;
  };

  Buffer buffer_;
};

}  // namespace tercet
