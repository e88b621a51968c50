#include "runtime/execution/file_service.h"

#include <gtest/gtest.h>

#include "common/files.h"
#include "local/job.h"
#include "tests/net/support/test_network.h"

namespace tercet {
namespace {

TEST(FileServiceTest, CopiesFilesThatShareOrSpanResponses) {
  const TemporaryDirectory directory;
  const TestNetwork network({"bank"});
  const SegmentStore segments(directory.GetPath() / "segments");
  const auto server_transport = network.MakeTransport("bank", Role::kWorker, "server");
  const auto client_transport = network.MakeTransport("bank", Role::kWorker, "client");
  const FileService server(*server_transport, "server", directory.GetPath() / "server", segments);
  const FileService client(*client_transport, "client", directory.GetPath() / "client", segments);
  server_transport->StartServing();

  GetSystemFileSystem().CreateDirectories(server.GetRunDirectory(1));
  std::vector<std::string> contents;
  std::vector<WorkerFile> files;
  for (const size_t size : {8 << 20, 0, 5, 17 << 20, 0, 7 << 20, 1, 0}) {
    std::string& content = contents.emplace_back(size, '\0');
    for (size_t offset = 0; offset < size; offset += 1009)
      content[offset] = static_cast<char>(offset / 1009 + files.size());
    WriteFileAtomically(GetOutputPath(server.GetRunDirectory(1), files.size()), content);
    files.push_back(GetLocalOutputFile(GetEndpoint(*server_transport).address, 1, files.size()));
  }
  const std::vector<std::filesystem::path> paths =
      client.ObtainFiles(files, directory.GetPath() / "copy-", {});
  for (size_t index = 0; index < files.size(); ++index)
    EXPECT_TRUE(ReadFile(paths.at(index)) == contents[index]) << index;
  files.push_back(GetLocalOutputFile(files[0].address, 1, files.size()));
  EXPECT_THROW(client.ObtainFiles(files, directory.GetPath() / "copy-", {}), EnvironmentError);
  server_transport->Stop();
}

}  // namespace
}  // namespace tercet
