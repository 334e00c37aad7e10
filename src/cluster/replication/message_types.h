#pragma once

#include "storage/format/message_coding.h"

namespace fstore {

// Version 0.4.0 also uses 20 and 30.
enum class MessageType : uint8_t {
  kSubscribe = 16,
  kHeartbeat = 17,
  kProbe = 18,
  kProbeReply = 19,
  kHello = 21,
  kChallengeRequest = 22,
  kChallengeReply = 23,
  kStartStream = 24,
  kSwitchoverRequest = 25,
  kWritesSuspended = 26,
  kPositionRequest = 27,
  kPositionReply = 28,
  kSuccessorReport = 31,
  kTailRequest = 32,
  kTailReply = 33,
  kContactRequest = 36,
  kContactReply = 37,
  kPartitionReport = 38,
  kAnnouncement = 40,
  kMemberList = 41,
  kDownloadRequest = 42,
  kDownloadReply = 43,
  kDownloadReport = 44,
  kHoldingsUpdate = 45,
  kDamagedPackReport = 46,
  kUpdateInterval = 47,
};

}  // namespace fstore
