#pragma once

#include "server/session/log_read_parser.h"
#include "server/session/session_reader.h"

namespace fstore {

// What LOG.READ uses of its session.
struct LogReadSession {
  SessionWorker& worker;
  SessionReader& reader;
  ReplyQueue& replies;
  Login& login;
  ClientId client;
  Protocol protocol;
};

// Appends exactly one reply. The session executes nothing else meanwhile.
Task<> complete_log_read(LogReadSession session, LogReadRequest request);

}  // namespace fstore
