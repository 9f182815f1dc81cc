// The checkers must accept each legal history here and reject the illegal variant of it.
#include "simulation/checkers.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace fencevol {
namespace {

// Hosts 0 and 1 each have one client, whose connection has the same index. Times are in seconds.
class Checkers : public testing::Test {
 protected:
  Checkers() {
    history.disks.push_back({"disk", get_cell_offset(cells_per_block)});
    for (size_t host = 0; host < 2; ++host) {
      history.hosts.push_back({"host", {Interval{}}, {Interval{}}});
      history.epochs.push_back({.host = host, .epoch = HostEpoch{1}});
      history.clients.push_back({.host = host});
      connect_client(host, host, 0);
    }
  }

  size_t connect_client(size_t client, size_t epoch, int time) {
    history.connections.push_back(
        {client, time * 1s, time * 1s, never, Outcome::success, epoch, false, cells_per_block});
    return history.connections.size() - 1;
  }

  // Returns the index of the epoch under which host 0 rejoins.
  size_t fence_first_host(int time) {
    history.epochs[0].fencing_time = history.epochs[0].end_time = time * 1s;
    history.epochs[0].is_fenced = true;
    history.epochs.push_back({.host = 0, .epoch = HostEpoch{2}, .start_time = time * 1s + 1ms});
    return history.epochs.size() - 1;
  }

  CellValue add_request(OperationKind kind, size_t connection, int start, int end,
                        Outcome outcome = Outcome::success) {
    history.operations.push_back(
        {kind, connection, kind == OperationKind::flush ? CellRange{} : CellRange{0, 2}, false,
         start * 1s, outcome == Outcome::unanswered ? never : end * 1s, outcome});
    return history.operations.size() - 1;
  }

  void add_read(size_t connection, int start, int end, CellValue value) {
    history.operations[add_request(OperationKind::read, connection, start, end)].values = {value,
                                                                                           value};
  }

  std::string find_broken_promise() const {
    return check_history(history).value_or(Violation{"none"}).promise;
  }

  History history;
};

TEST_F(Checkers, ConcurrentReadMayReturnEitherValueButALaterOneMayNot) {
  const CellValue first = add_request(OperationKind::write, 0, 1, 2);
  const CellValue second = add_request(OperationKind::write, 0, 3, 10);
  add_read(1, 4, 5, first);
  add_read(1, 6, 7, second);
  EXPECT_EQ(find_broken_promise(), "none");
  add_read(1, 8, 9, first);
  EXPECT_EQ(find_broken_promise(), "P2/P6");
}

TEST_F(Checkers, UnflushedWriteMustBeVisibleOnOtherHosts) {
  add_read(1, 1, 2, zero_value);
  add_request(OperationKind::write, 0, 3, 4);
  EXPECT_EQ(find_broken_promise(), "none");
  add_read(1, 5, 6, zero_value);
  EXPECT_EQ(find_broken_promise(), "P2/P6");
}

TEST_F(Checkers, TrimReplacesData) {
  const CellValue value = add_request(OperationKind::write, 0, 1, 2);
  add_request(OperationKind::trim, 0, 3, 4);
  add_read(1, 5, 6, zero_value);
  EXPECT_EQ(find_broken_promise(), "none");
  history.operations.back().values = {value, value};
  EXPECT_EQ(find_broken_promise(), "P2/P6");
}

TEST_F(Checkers, FenceMayLoseAWriteUnlessItWasFlushed) {
  add_request(OperationKind::write, 0, 1, 2);
  const CellValue flush_index = add_request(OperationKind::flush, 0, 3, 4, Outcome::unanswered);
  fence_first_host(5);
  add_read(1, 6, 7, zero_value);
  EXPECT_EQ(find_broken_promise(), "none");
  history.operations[flush_index].outcome = Outcome::success;
  EXPECT_EQ(find_broken_promise(), "P1/P2");
}

TEST_F(Checkers, FenceMayNotLoseAWriteWithFua) {
  history.operations[add_request(OperationKind::write, 0, 1, 2)].is_fua = true;
  fence_first_host(5);
  add_read(1, 6, 7, zero_value);
  EXPECT_EQ(find_broken_promise(), "P1/P2");
}

TEST_F(Checkers, FenceMayNotLoseAWriteThatAnotherHostHasRead) {
  const CellValue value = add_request(OperationKind::write, 0, 1, 2);
  add_read(0, 3, 4, value);
  fence_first_host(5);
  add_read(1, 6, 7, zero_value);
  EXPECT_EQ(find_broken_promise(), "none");
  history.operations[1].connection = 1;
  EXPECT_EQ(find_broken_promise(), "P1/P2");
}

TEST_F(Checkers, LossMayNotShowBeforeTheEpochBump) {
  add_request(OperationKind::write, 0, 1, 2);
  add_read(1, 3, 6, zero_value);
  fence_first_host(5);
  EXPECT_EQ(find_broken_promise(), "none");
  history.operations.back().end_time = 4s;
  EXPECT_EQ(find_broken_promise(), "P2/P6");
}

TEST_F(Checkers, LostWriteMayNotOverwriteNewerData) {
  const CellValue lost = add_request(OperationKind::write, 0, 1, 2);
  fence_first_host(3);
  add_request(OperationKind::write, 1, 4, 5);
  add_read(1, 6, 7, lost);
  EXPECT_EQ(find_broken_promise(), "P5");
}

TEST_F(Checkers, UnansweredWriteMayLandOnlyBeforeTheEpochBump) {
  const CellValue late = add_request(OperationKind::write, 0, 1, 0, Outcome::unanswered);
  add_read(1, 4, 5, zero_value);
  add_read(1, 6, 7, late);
  EXPECT_EQ(find_broken_promise(), "none");
  fence_first_host(3);
  EXPECT_EQ(find_broken_promise(), "P3");
}

TEST_F(Checkers, WriteOfAClosedConnectionMayLandOnlyBeforeTheNextOpen) {
  const CellValue late = add_request(OperationKind::write, 0, 1, 0, Outcome::unanswered);
  history.connections[0].close_time = 2s;
  add_request(OperationKind::write, 1, 4, 5);
  add_read(1, 6, 7, late);
  EXPECT_EQ(find_broken_promise(), "none");
  connect_client(1, 1, 3);
  EXPECT_EQ(find_broken_promise(), "I7");
}

TEST_F(Checkers, RequestAfterTheEpochBumpMayNotSucceed) {
  fence_first_host(3);
  add_request(OperationKind::flush, 0, 2, 4);
  EXPECT_EQ(find_broken_promise(), "none");
  add_request(OperationKind::flush, 0, 5, 6);
  EXPECT_EQ(find_broken_promise(), "P3");
}

TEST_F(Checkers, RequestNeedsALease) {
  history.hosts[0].possible_leases = {{0s, 2s}, {6s, 9s}};
  add_request(OperationKind::flush, 0, 3, 7);
  EXPECT_EQ(find_broken_promise(), "none");
  add_request(OperationKind::flush, 0, 4, 5);
  EXPECT_EQ(find_broken_promise(), "P4");
}

TEST_F(Checkers, StaleClientMayNotSucceedAfterReconnecting) {
  const size_t connection = connect_client(0, fence_first_host(3), 4);
  add_request(OperationKind::flush, connection, 5, 6, Outcome::failure);
  EXPECT_EQ(find_broken_promise(), "none");
  history.operations.back().outcome = Outcome::success;
  EXPECT_EQ(find_broken_promise(), "P7");
}

TEST_F(Checkers, ClientThatSucceedsLaterMayNotHaveLostAWrite) {
  add_request(OperationKind::write, 0, 1, 2);
  history.connections[0].is_closed_by_client = true;
  const size_t connection = connect_client(0, fence_first_host(3), 4);
  add_read(1, 5, 6, zero_value);
  EXPECT_EQ(find_broken_promise(), "none");
  add_request(OperationKind::flush, connection, 7, 8);
  EXPECT_EQ(find_broken_promise(), "P1/P2");
}

TEST_F(Checkers, ReadMayNotReturnDataThatNobodyWroteThere) {
  add_read(0, 1, 2, zero_value);
  const CellValue future_value = add_request(OperationKind::write, 0, 3, 4);
  for (const CellValue value : {corrupt_value, foreign_value, future_value}) {
    history.operations[0].values = {value, value};
    EXPECT_EQ(find_broken_promise(), "P8");
  }
}

TEST_F(Checkers, ConcurrentWritesMayNotMixInOneBlock) {
  const CellValue first = add_request(OperationKind::write, 0, 1, 3);
  const CellValue second = add_request(OperationKind::write, 1, 2, 4);
  add_read(0, 5, 6, first);
  EXPECT_EQ(find_broken_promise(), "none");
  history.operations.back().values = {first, second};
  EXPECT_EQ(find_broken_promise(), "P6");
}

TEST_F(Checkers, ErrorNeedsACause) {
  add_request(OperationKind::write, 0, 1, 2, Outcome::no_space);
  EXPECT_EQ(find_broken_promise(), "error");
  history.is_space_limited = true;
  EXPECT_EQ(find_broken_promise(), "none");
  add_request(OperationKind::write, 0, 4, 5, Outcome::failure);
  EXPECT_EQ(find_broken_promise(), "error");
  fence_first_host(3);
  EXPECT_EQ(find_broken_promise(), "none");
}

// Host 0 stops cleanly at 3 s, and starts its next epoch at 4 s. Its client is refused at 7 s.
class RefusedReconnect : public Checkers {
 protected:
  RefusedReconnect() {
    history.epochs[0].end_time = 3s;
    history.epochs[0].is_stop_requested = true;
    history.epochs.push_back({.host = 0, .epoch = HostEpoch{2}, .start_time = 4s});
    history.connections.pop_back();
    history.connections.push_back({0, 7s, 7s, 7s, Outcome::failure});
  }
};

TEST_F(RefusedReconnect, IsCausedByARevocationOnlyBeforeTheFirstOpenOfTheEpoch) {
  EXPECT_EQ(find_broken_promise(), "error");
  history.epochs[2].revocation_time = 6s;
  EXPECT_EQ(find_broken_promise(), "none");
  history.clients.push_back({.host = 0, .start_time = 5s});
  connect_client(2, 2, 5);
  EXPECT_EQ(find_broken_promise(), "error");
}

TEST_F(RefusedReconnect, IsNotCausedByAForeignOpenThatPrecedesTheClient) {
  history.clients[0].start_time = 1s;
  history.connections[0].connect_time = history.connections[0].answer_time = 1s;
  connect_client(1, 1, 0);
  EXPECT_EQ(find_broken_promise(), "error");
  connect_client(1, 1, 3);
  EXPECT_EQ(find_broken_promise(), "none");
}

// Host 0 is fenced at 5 s. Its attachment last succeeds at 2 s, and fails at 7 s.
class FailedAttachment : public Checkers {
 protected:
  FailedAttachment() { fence_first_host(5); }

  TokenRecord& token =
      history.failed_tokens.emplace_back(TokenRecord{.attach_time = 1s, .error_period = {2s, 7s}});
};

TEST_F(FailedAttachment, FenceIsACauseOnlyWithAnUnsavedWriteOrAHandshake) {
  EXPECT_EQ(find_broken_promise(), "error");
  token.unsaved_periods = {{1s, 2s}};
  EXPECT_EQ(find_broken_promise(), "error");
  token.unsaved_periods = {{2s}};
  EXPECT_EQ(find_broken_promise(), "none");
  token.unanswered_opens = {{4s, 6s}};
  token.unsaved_periods.clear();
  EXPECT_EQ(find_broken_promise(), "none");
  token.error_period.start = 6s;  // It has resumed.
  EXPECT_EQ(find_broken_promise(), "error");
}

TEST_F(FailedAttachment, CrashIsACauseOnlyIfTheDrainWasPrevented) {
  token.unsaved_periods = {{2s}};
  for (const DrainResult result : {DrainResult::drained, DrainResult::failed}) {
    history.epochs[0].drain_result = result;
    EXPECT_EQ(find_broken_promise(), "error");
  }
  history.epochs[0].drain_result = DrainResult::prevented;
  EXPECT_EQ(find_broken_promise(), "none");
}

TEST_F(FailedAttachment, CommandIsACauseOnlyBeforeTheError) {
  for (Duration* time :
       {&history.epochs[0].revocation_time, &token.displacement_time, &token.second_start_time}) {
    *time = 6s;
    EXPECT_EQ(find_broken_promise(), "none");
    *time = 8s;
    EXPECT_EQ(find_broken_promise(), "error");
  }
}

TEST_F(FailedAttachment, FenceOfThePredecessorIsACauseOnlyBeforeTheHandover) {
  token.host = 1;
  token.predecessor_host = 0;
  EXPECT_EQ(find_broken_promise(), "none");
  token.migration.end = 4s;
  EXPECT_EQ(find_broken_promise(), "error");
}

// Host 0 fails a write at its epoch bump, at 8 s. The client of host 1 reads those cells before,
// and its first write is refused.
class RefusedTakeover : public Checkers {
 protected:
  RefusedTakeover() {
    history.disks[0].policy_request_time = history.disks[0].policy_start_time = 0s;
    history.clients[1].start_time = 1s;
    history.connections[1].connect_time = history.connections[1].answer_time = 1s;
    fence_first_host(8);
    history.epochs[0].fencing_time = 2s;
    add_request(OperationKind::write, 0, 1, 8, Outcome::failure);
    add_read(1, 5, 6, zero_value);
    add_request(OperationKind::write, 1, 9, 10, Outcome::failure);
    EXPECT_EQ(find_broken_promise(), "none");
  }

  OperationRecord& get_failed_write() { return history.operations[0]; }
};

TEST_F(RefusedTakeover, NeedsAReadBeforeTheEpochBump) {
  history.epochs[0].end_time = 4s;
  EXPECT_EQ(find_broken_promise(), "error");
}

TEST_F(RefusedTakeover, NeedsAReadBeforeTheNextOpen) {
  history.connections[0].close_time = 3s;
  connect_client(1, 1, 4);
  EXPECT_EQ(find_broken_promise(), "error");
}

TEST_F(RefusedTakeover, NeedsAReadBeforeTheWriteHasFailed) {
  get_failed_write().end_time = 3s;
  EXPECT_EQ(find_broken_promise(), "error");
}

TEST_F(Checkers, WriteTakesNoEffectAfterItsError) {
  fence_first_host(8);
  history.epochs[0].fencing_time = 2s;
  const CellValue value = add_request(OperationKind::write, 0, 1, 8, Outcome::failure);
  add_read(1, 4, 5, zero_value);
  add_read(1, 9, 10, value);
  EXPECT_EQ(find_broken_promise(), "none");
  history.operations[value].end_time = 3s;
  EXPECT_NE(find_broken_promise(), "none");
}

TEST_F(Checkers, NewerClientDisplacesNoConnectedWriter) {
  history.disks[0].policy_request_time = history.disks[0].policy_start_time = 0s;
  add_request(OperationKind::write, 0, 1, 2);
  add_request(OperationKind::write, 1, 3, 4, Outcome::unanswered);
  EXPECT_EQ(find_broken_promise(), "none");
  add_request(OperationKind::write, 0, 5, 6, Outcome::failure);
  EXPECT_EQ(find_broken_promise(), "error");
}

TEST_F(RefusedTakeover, IsCausedByAnUnansweredWriteOnlyBeforeTheEpochBump) {
  get_failed_write().outcome = Outcome::unanswered;
  get_failed_write().end_time = never;
  EXPECT_EQ(find_broken_promise(), "none");
  history.epochs[0].end_time = 4s;
  EXPECT_EQ(find_broken_promise(), "error");
}

TEST_F(Checkers, ReadErrorsOfBothTargetsJustifyOnlyRequestsThatRead) {
  const size_t index = add_request(OperationKind::read, 0, 3, 4, Outcome::failure);
  add_request(OperationKind::flush, 0, 5, 6);
  history.read_error_periods = {{1s, 2s}};
  EXPECT_EQ(find_broken_promise(), "P7");
  history.read_error_periods = {{1s, 3s}};
  EXPECT_EQ(find_broken_promise(), "none");
  history.operations[index].kind = OperationKind::write;
  history.operations[index].cells = CellRange::make_blocks(0);
  EXPECT_EQ(find_broken_promise(), "P7");
}

TEST_F(Checkers, UnavailableMetadataJustifiesTheFailureOfAWholeBlockWriteButOfNoFlush) {
  const size_t index = add_request(OperationKind::write, 0, 3, 4, Outcome::failure);
  history.operations[index].cells = CellRange::make_blocks(0);
  add_request(OperationKind::flush, 0, 5, 6);
  history.metadata_error_periods = {{1s, 2s}};
  EXPECT_EQ(find_broken_promise(), "P7");
  history.metadata_error_periods = {{1s, 3s}};
  EXPECT_EQ(find_broken_promise(), "none");
  history.operations[index].kind = OperationKind::trim;
  EXPECT_EQ(find_broken_promise(), "none");
  history.operations[index].kind = OperationKind::flush;
  EXPECT_EQ(find_broken_promise(), "P7");
}

TEST_F(Checkers, UnavailableMetadataJustifiesOnlyARefusedOpenThatNamesIt) {
  history.disks[0].creation.end = 0s;
  ConnectionRecord& connection = history.connections[0];
  connection.outcome = Outcome::not_found;
  connection.has_read_error_message = true;
  EXPECT_EQ(find_broken_promise(), "error");
  history.metadata_error_periods = {{connection.connect_time, connection.answer_time}};
  EXPECT_EQ(find_broken_promise(), "none");
  connection.has_read_error_message = false;
  EXPECT_EQ(find_broken_promise(), "error");
}

TEST_F(Checkers, FenceNeedsAFaultOfThatHost) {
  fence_first_host(3);
  history.hosts[0].disruptions = {{4s, 5s}};
  EXPECT_EQ(find_broken_promise(), "fencing");
}

TEST_F(Checkers, FenceNeedsALongAndRecentSilenceOfThatHost) {
  const auto find_promise = [this](size_t host, std::vector<Interval> silences) {
    History copy = history;
    copy.hosts[host].silences = std::move(silences);
    return check_fences(copy).value_or(Violation{.promise = "none"}).promise;
  };
  fence_first_host(20);
  history.hosts[0].disruptions.clear();
  EXPECT_EQ(find_promise(0, {{18s, 20s}}), "fencing") << "no timeout has expired";
  history.fence_timeout_times = {10s};
  EXPECT_EQ(find_promise(0, {{8s, 10s}}), "none");
  EXPECT_EQ(find_promise(0, {{8s, 8600ms}, {8700ms, 9300ms}}), "none");
  EXPECT_EQ(find_promise(0, {{9s, 9900ms}, {9s, 9900ms}}), "fencing");
  EXPECT_EQ(find_promise(0, {{1s, 8s}}), "fencing");
  EXPECT_EQ(find_promise(0, {{9500ms, 20s}}), "fencing");
  EXPECT_EQ(find_promise(1, {{8s, 10s}}), "fencing");
}

TEST_F(Checkers, CrashJustifiesNoFenceOfALaterEpochThatHasServed) {
  const size_t epoch = fence_first_host(3);
  history.hosts[0].disruptions = {{2s, 3s}};
  history.epochs[epoch].is_fenced = true;
  history.epochs[epoch].fencing_time = 10s;
  EXPECT_FALSE(check_fences(history));
  connect_client(0, epoch, 4);
  EXPECT_TRUE(check_fences(history));
}

// A disk of one block is shrunk to one cell between 3 s and 4 s, and regrown at 5 s.
class ShrunkDisk : public Checkers {
 protected:
  ShrunkDisk() {
    history.disks[0].truncations.push_back({1, 3s, 4s, 5s});
    add_read(connect_client(1, 1, 6), 7, 8, zero_value);
    get_read().values[0] = old_value;
    EXPECT_EQ(find_broken_promise(), "none");
  }

  OperationRecord& get_read() { return history.operations[1]; }
  TruncationRecord& get_shrink() { return history.disks[0].truncations[0]; }

  const CellValue old_value = add_request(OperationKind::write, 0, 1, 2);
};

TEST_F(ShrunkDisk, RemovedCellMayReturnItsOldDataOnlyWithoutAnAcknowledgement) {
  get_read().values[1] = old_value;
  EXPECT_EQ(find_broken_promise(), "P8");
  get_shrink().end_time = never;
  EXPECT_EQ(find_broken_promise(), "none");
}

TEST_F(ShrunkDisk, UnacknowledgedShrinkMayNotBeUndone) {
  get_shrink().end_time = never;
  add_read(2, 9, 10, old_value);
  EXPECT_EQ(find_broken_promise(), "P8");
}

TEST_F(ShrunkDisk, RemainingCellKeepsItsData) {
  get_read().values[0] = zero_value;
  EXPECT_EQ(find_broken_promise(), "P2/P6");
}

TEST_F(ShrunkDisk, UnacknowledgedDeletionMayNotZeroADiskThatStillExists) {
  get_shrink() = {0, 3s};
  EXPECT_EQ(find_broken_promise(), "P2/P6");
}

TEST_F(ShrunkDisk, OpenMayReportTheSmallerSizeOnlyUntilTheRegrowth) {
  history.connections[connect_client(1, 1, 9)].cell_count = 1;
  EXPECT_EQ(find_broken_promise(), "size");
  get_shrink().regrowth_time = never;
  EXPECT_EQ(find_broken_promise(), "none");
}

TEST_F(ShrunkDisk, ConnectionFromBeforeTheShrinkMayNotSucceed) {
  add_request(OperationKind::flush, 0, 9, 10);
  EXPECT_EQ(find_broken_promise(), "size");
}

TEST_F(Checkers, DeletedDiskMayNotBeUsed) {
  history.disks[0].truncations.push_back({0, 1s, 2s});
  add_request(OperationKind::flush, connect_client(0, 0, 3), 4, 5);
  EXPECT_EQ(find_broken_promise(), "size");
}

// Host 0 saves a write by 4 s. At 20 s an override goes back to the copy of 5 s, and at 21 s both
// hosts are fenced. Each then has a new client, whose connection has the index of the host plus 2.
class RolledBackVolume : public Checkers {
 protected:
  RolledBackVolume() {
    history.disks[0].creation = {0s, 0s};
    add_request(OperationKind::flush, 0, 3, 4);
    roll_back_volume(20, 5);
  }

  void roll_back_volume(int time, int copy_time) {
    history.rollbacks.push_back({time * 1s, copy_time * 1s});
    for (size_t host = 0; host < 2; ++host) {
      history.hosts[host].disruptions.clear();
      EpochRecord& epoch = history.epochs[history.epochs.size() - 2];
      epoch.is_fenced = true;
      epoch.fencing_time = time * 1s;
      epoch.end_time = epoch.fencing_time + 1s;
      history.epochs.push_back({.host = host, .start_time = (time + 2) * 1s});
      history.clients.push_back({.host = host, .start_time = (time + 3) * 1s});
      connect_client(history.clients.size() - 1, history.epochs.size() - 1, time + 3);
    }
  }

  CellValue save_write(size_t connection, int time) {
    const CellValue value = add_request(OperationKind::write, connection, time, time + 1);
    history.operations[value].is_fua = true;
    return value;
  }

  const CellValue copied_value = add_request(OperationKind::write, 0, 1, 2);
};

TEST_F(RolledBackVolume, MayLoseOnlyWritesThatWereSavedAfterTheCopy) {
  add_read(1, 8, 9, save_write(0, 6));
  add_read(2, 24, 25, copied_value);
  EXPECT_EQ(find_broken_promise(), "none");
  history.rollbacks[0].copy_time = 7s;
  EXPECT_EQ(find_broken_promise(), "I23");
}

TEST_F(RolledBackVolume, KeepsAWriteThatWasFlushedBeforeTheCopy) {
  add_read(2, 24, 25, zero_value);
  EXPECT_EQ(find_broken_promise(), "I23");
  history.operations[1].end_time = 6s;
  EXPECT_EQ(find_broken_promise(), "none");
}

TEST_F(RolledBackVolume, KeepsAWriteThatAnotherHostHadReadBeforeTheCopy) {
  history.rollbacks[0].copy_time = 10s;
  add_read(0, 8, 9, add_request(OperationKind::write, 0, 6, 7));
  add_read(2, 24, 25, copied_value);
  EXPECT_EQ(find_broken_promise(), "none");
  history.operations[3].connection = 1;
  EXPECT_EQ(find_broken_promise(), "I23");
}

TEST_F(RolledBackVolume, LossMayNotShowInTheOldVolumeEpoch) {
  save_write(0, 6);
  add_read(1, 20, 21, copied_value);
  EXPECT_EQ(find_broken_promise(), "P2/P6");
}

TEST_F(RolledBackVolume, HostsAgreeOnWhatWasKept) {
  const CellValue later_value = save_write(0, 6);
  add_read(2, 24, 25, zero_value);
  add_read(3, 26, 27, zero_value);
  for (const CellValue first : {copied_value, later_value}) {
    for (const CellValue second : {copied_value, later_value}) {
      history.operations[3].values = {first, first};
      history.operations[4].values = {second, second};
      EXPECT_EQ(find_broken_promise(), first == second ? "none" : "I23");
    }
  }
}

TEST_F(RolledBackVolume, LaterWriteMayNotBeLost) {
  save_write(2, 24);
  add_read(3, 26, 27, copied_value);
  EXPECT_EQ(find_broken_promise(), "I23");
}

TEST_F(RolledBackVolume, SecondRollbackKeepsWhatWasReadBeforeItsCopy) {
  add_read(2, 24, 25, save_write(0, 6));
  roll_back_volume(40, 30);
  add_read(4, 44, 45, copied_value);
  EXPECT_EQ(find_broken_promise(), "I23");
  history.rollbacks[1].copy_time = 5s;
  EXPECT_EQ(find_broken_promise(), "none");
}

TEST_F(RolledBackVolume, ClientOfAStoppedHostMayNotContinue) {
  history.epochs[1] = {.host = 1, .end_time = 10s, .is_stop_requested = true};
  add_request(OperationKind::flush, connect_client(1, 3, 24), 25, 26, Outcome::failure);
  EXPECT_EQ(find_broken_promise(), "none");
  history.operations.back().outcome = Outcome::success;
  EXPECT_EQ(find_broken_promise(), "I23");
}

TEST_F(RolledBackVolume, JustifiesNoLaterErrorOrFence) {
  add_request(OperationKind::flush, 2, 25, 26, Outcome::failure);
  EXPECT_EQ(find_broken_promise(), "error");
  history.epochs[2].is_fenced = true;
  history.epochs[2].fencing_time = 24s;
  EXPECT_EQ(find_broken_promise(), "fencing");
}

TEST_F(RolledBackVolume, HostMayNotKeepItsEpoch) {
  history.epochs[1] = {.host = 1};
  EXPECT_EQ(find_broken_promise(), "I23");
}

TEST_F(RolledBackVolume, MayRestoreOnlyADiskThatWasDeletedAfterTheCopy) {
  history.disks[0].truncations.push_back({0, 6s, 7s});
  add_read(2, 24, 25, zero_value);
  EXPECT_EQ(find_broken_promise(), "none");
  history.operations.back().values = {copied_value, copied_value};
  EXPECT_EQ(find_broken_promise(), "none");
  history.rollbacks[0].copy_time = 8s;
  EXPECT_EQ(find_broken_promise(), "size");
}

TEST_F(RolledBackVolume, MayLoseOnlyADiskThatWasCreatedAfterTheCopy) {
  history.connections[2].outcome = Outcome::not_found;
  EXPECT_EQ(find_broken_promise(), "error");
  history.disks[0].creation.end = 6s;
  EXPECT_EQ(find_broken_promise(), "none");
}

TEST_F(RolledBackVolume, ShrinkThatWasKeptMayNotExposeOldDataAfterARegrowth) {
  history.disks[0].truncations.push_back({1, 6s, 7s, 24s});
  add_read(connect_client(3, 3, 25), 26, 27, copied_value);
  EXPECT_EQ(find_broken_promise(), "none");
  history.connections[2].cell_count = 1;
  EXPECT_EQ(find_broken_promise(), "I23");
}

TEST_F(RolledBackVolume, ReusedNameIsAmbiguousOnlyIfTheDeletionMayBeUndone) {
  history.disks[0].truncations.push_back({0, 6s, 7s});
  history.disks.push_back({history.disks[0].name});
  EXPECT_FALSE(history.is_identified_by_name(1));
  history.rollbacks[0].copy_time = 8s;
  EXPECT_TRUE(history.is_identified_by_name(1));
  EXPECT_FALSE(history.is_identified_by_name(0));
}

TEST(Cells, DecodingDetectsForeignAndCorruptBytes) {
  const CellRange range{7, 9};
  Bytes data = encode_cells(1, range, 42);
  EXPECT_EQ(decode_cells(1, range, data), (std::vector<CellValue>{42, 42}));
  EXPECT_EQ(decode_cells(2, range, data).front(), foreign_value);
  EXPECT_EQ(decode_cells(1, {15, 17}, data).front(), foreign_value);
  EXPECT_EQ(decode_cells(1, range, Bytes(data.size())).front(), zero_value);
  for (uint8_t& byte : data) {
    byte ^= 2;
    EXPECT_EQ(std::ranges::count(decode_cells(1, range, data), corrupt_value), 1);
    byte ^= 2;
  }
}

}  // namespace
}  // namespace fencevol
