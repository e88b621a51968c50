#include "server/failover/disk_failure.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <system_error>

#include "server/failover/mirrored_files.h"

namespace tercet {

std::optional<std::string> FindDiskFailure(const std::filesystem::path& state_directory) {
  constexpr std::array kDiskErrors = {EIO, EROFS, ENODEV, ENXIO, ESTALE, EUCLEAN};
  const std::filesystem::path path = state_directory / kLedgerFileName;
  const int descriptor = open(path.c_str(), O_WRONLY | O_CLOEXEC);
  const int error = descriptor < 0 || fsync(descriptor) != 0 ? errno : 0;
  if (descriptor >= 0) close(descriptor);
  if (std::ranges::count(kDiskErrors, error) == 0) return std::nullopt;
  return fmt::format("cannot sync {}: {}", path.string(), std::generic_category().message(error));
}

}  // namespace tercet
