#include "common/input_file_stream.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <system_error>

#include "common/encryption/state_encryption.h"
#include "common/error.h"

namespace tercet {
namespace {

constexpr size_t kBufferBytes = 8 << 10;

}  // namespace

InputFileStream::InputFileStream(const std::filesystem::path& path) : std::istream(nullptr), buffer_(path) {
  rdbuf(&buffer_);
  if (!IsOpen()) setstate(failbit);
}

InputFileStream::Buffer::Buffer(const std::filesystem::path& path)
    : bytes_(kBufferBytes),
      encrypted_path_(IsEncryptedPath(path.native()) ? path : ""),
      descriptor_(open(path.c_str(), O_RDONLY | O_CLOEXEC)) {}

InputFileStream::Buffer::~Buffer() {
  if (IsOpen()) close(descriptor_);
}

InputFileStream::int_type InputFileStream::Buffer::underflow() {
  if (gptr() == egptr())
    setg(bytes_.data(), bytes_.data(), bytes_.data() + ReadBytes(bytes_.data(), std::ssize(bytes_)));
  return gptr() == egptr() ? traits_type::eof() : traits_type::to_int_type(*gptr());
}

std::streamsize InputFileStream::Buffer::xsgetn(char* target, std::streamsize byte_count) {
  std::streamsize copied_count = std::streambuf::xsgetn(target, std::min(byte_count, egptr() - gptr()));
  while (copied_count < byte_count) {
    const std::streamsize read_count = ReadBytes(target + copied_count, byte_count - copied_count);
    if (read_count == 0) break;
    copied_count += read_count;
  }
  return copied_count;
}

InputFileStream::pos_type InputFileStream::Buffer::seekoff(off_type offset, seekdir direction,
                                                           openmode /*mode*/) {
  const off_t position = direction == cur ? SeekFile(offset - (egptr() - gptr()), SEEK_CUR)
                                          : SeekFile(offset, direction == beg ? SEEK_SET : SEEK_END);
  if (position >= 0) setg(nullptr, nullptr, nullptr);
  return position;
}

InputFileStream::pos_type InputFileStream::Buffer::seekpos(pos_type position, openmode mode) {
  return seekoff(position, beg, mode);
}

const RandomAccessFile& InputFileStream::Buffer::OpenEncryptedPath() {
  if (!encrypted_file_) encrypted_file_ = OpenStateFile(encrypted_path_, O_RDONLY);
  return *encrypted_file_;
}

off_t InputFileStream::Buffer::SeekFile(off_t offset, int origin) {
  if (encrypted_path_.empty()) return lseek(descriptor_, offset, origin);
  if (origin == SEEK_CUR) offset += plaintext_offset_;
  if (origin == SEEK_END) offset += static_cast<off_t>(OpenEncryptedPath().GetSize());
  if (offset < 0) return -1;
  return plaintext_offset_ = offset;
}

// std::istream catches the exception.
std::streamsize InputFileStream::Buffer::ReadBytes(char* target, std::streamsize max_byte_count) {
  if (!encrypted_path_.empty()) {
    try {
      const RandomAccessFile& file = OpenEncryptedPath();
      const auto byte_count =
          std::clamp<off_t>(static_cast<off_t>(file.GetSize()) - plaintext_offset_, 0, max_byte_count);
      if (byte_count > 0) file.ReadAt(plaintext_offset_, std::span(target, byte_count));
      plaintext_offset_ += byte_count;
      return byte_count;
    } catch (const EnvironmentError&) {
      errno = EIO;
      throw;
    }
  }
  const ssize_t byte_count =
      RetryInterruptedCall([&] { return ::read(descriptor_, target, max_byte_count); });
  if (byte_count < 0) throw std::system_error(errno, std::generic_category());
  return byte_count;
}

}  // namespace tercet
