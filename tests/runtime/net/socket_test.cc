#include "runtime/net/socket.h"

#include <gtest/gtest.h>
#include <openssl/ec.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>
#include <poll.h>
#include <sys/socket.h>

#include <array>
#include <random>

#include "runtime/base/bytes.h"
#include "runtime/net/tls_context.h"
#include "support/temporary_directory.h"

namespace fstore {
namespace {

// Writes a self-signed certificate for "host.test", and its key.
void write_certificate(const std::string& path) {
  const std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)> key(EVP_EC_gen("P-256"), EVP_PKEY_free);
  const std::unique_ptr<X509, decltype(&X509_free)> certificate(X509_new(), X509_free);
  const std::unique_ptr<X509_EXTENSION, decltype(&X509_EXTENSION_free)> host_name(
      X509V3_EXT_conf_nid(nullptr, nullptr, NID_subject_alt_name, "DNS:host.test"), X509_EXTENSION_free);
  const std::unique_ptr<BIO, decltype(&BIO_free)> file(BIO_new_file(path.c_str(), "w"), BIO_free);
  X509_set_version(certificate.get(), X509_VERSION_3);
  X509_gmtime_adj(X509_getm_notBefore(certificate.get()), -3600);
  X509_gmtime_adj(X509_getm_notAfter(certificate.get()), 3600);
  X509_set_pubkey(certificate.get(), key.get());
  X509_add_ext(certificate.get(), host_name.get(), -1);
  X509_sign(certificate.get(), key.get(), EVP_sha256());
  PEM_write_bio_X509(file.get(), certificate.get());
  PEM_write_bio_PrivateKey(file.get(), key.get(), nullptr, nullptr, 0, nullptr, nullptr);
}

bool is_readable(const Socket& socket) {
  pollfd request{socket.get_descriptor(), POLLIN, 0};
  return poll(&request, 1, 0) == 1;
}

class TlsSocketTest : public testing::Test {
 public:
  TlsSocketTest() { write_certificate(path); }

  Status connect_sockets(const std::string& host = "host.test") {
    std::array<int, 2> descriptors{};
    FSTORE_CHECK(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, descriptors.data()) == 0);
    client = Socket(FileDescriptor(descriptors[0]));
    server = Socket(FileDescriptor(descriptors[1]));
    client.enable_tls(TlsContext::create_for_client(path).value(), host);
    server.enable_tls(TlsContext::create_for_server(path, path).value());
    FSTORE_RETURN_IF_ERROR(client.advance_handshake());
    FSTORE_RETURN_IF_ERROR(server.advance_handshake());
    FSTORE_RETURN_IF_ERROR(client.advance_handshake());
    return {};
  }

  // Receives only while the socket is readable, as a level-triggered loop does.
  std::string receive_while_readable() {
    std::string text;
    while (!last_transfer.is_end_of_stream && !last_transfer.is_failed() && is_readable(server)) {
      last_transfer = server.receive_bytes(buffer);
      text.append(buffer, 0, last_transfer.byte_count);
    }
    return text;
  }

  TemporaryDirectory directory;
  std::string path = directory.get_path() / "certificate.pem";
  Socket client{FileDescriptor()};
  Socket server{FileDescriptor()};
  std::string buffer = std::string(32 * kKiB, '\0');
  Transfer last_transfer;
};

TEST_F(TlsSocketTest, RequestThatArrivesWithTheHandshakeLeavesTheSocketReadable) {
  ASSERT_TRUE(connect_sockets());
  ASSERT_EQ(client.send_bytes("request").byte_count, 7);
  ASSERT_TRUE(server.advance_handshake().value());
  EXPECT_EQ(receive_while_readable(), "request");
}

TEST_F(TlsSocketTest, NoSentByteStaysBehindWithoutAnEvent) {
  ASSERT_TRUE(connect_sockets());
  std::mt19937 random(1);
  std::string data(8 * kMiB, '\0');
  for (char& byte : data) byte = static_cast<char>(random());
  std::string received;
  for (size_t sent_count = 0, offered_count = 0; sent_count < data.size();) {
    for (size_t count = random() % 40; count > 0 && sent_count < data.size(); --count) {
      offered_count = std::min(data.size(), offered_count + 1 + random() % (size_t{2} << random() % 17));
      // A copy, because the bytes may move between calls.
      std::string bytes = data.substr(sent_count, std::min(offered_count - sent_count, 128 * kKiB));
      const size_t split = random() % bytes.size();
      std::array<iovec, 2> buffers = {{{bytes.data(), split}, {&bytes[split], bytes.size() - split}}};
      const Transfer transfer = random() % 2 == 0 ? client.send_bytes(bytes) : client.send_buffers(buffers);
      ASSERT_FALSE(transfer.is_failed());
      sent_count += transfer.byte_count;
    }
    received += receive_while_readable();
    ASSERT_EQ(received.size(), sent_count);
  }
  EXPECT_TRUE(received == data);
}

TEST_F(TlsSocketTest, EndOfInputFollowsTheDataAndLeavesTheOutputOpen) {
  ASSERT_TRUE(connect_sockets());
  client.send_bytes("request");
  client.close_output();
  EXPECT_EQ(receive_while_readable(), "request");
  EXPECT_TRUE(last_transfer.is_end_of_stream);
  ASSERT_EQ(server.send_bytes("reply").byte_count, 5);
  EXPECT_EQ(buffer.substr(0, client.receive_bytes(buffer).byte_count), "reply");
}

TEST_F(TlsSocketTest, CorruptRecordFailsAfterTheEarlierData) {
  ASSERT_TRUE(connect_sockets());
  client.send_bytes("request");
  const std::string record = std::string("\x17\x03\x03\x00\x20", 5) + std::string(32, 'x');
  ASSERT_EQ(write(client.get_descriptor(), record.data(), record.size()), record.size());
  EXPECT_EQ(receive_while_readable(), "request");
  EXPECT_TRUE(last_transfer.is_failed());
}

TEST_F(TlsSocketTest, SendsNothingToAHostThatTheCertificateDoesNotName) {
  for (const char* host : {"other.test", "test", ".test", "", "127.0.0.1"}) {
    EXPECT_FALSE(connect_sockets(host)) << host;
    EXPECT_TRUE(client.send_bytes("password").is_failed());
  }
}

}  // namespace
}  // namespace fstore
