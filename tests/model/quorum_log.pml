/*
 * The quorum log's protocol, for the model checker Spin. journal/quorum-log-model.md explains the abstractions.
 *
 * Each term has one node, which claims the root, recovers the log and then serves. A node may pause forever between any
 * two steps, which also models its crash. A request that was sent can be delivered at any later time, or never.
 *
 * Writes get increasing ids, so a log is a set of ids, stored as a bit mask. A batch is one write.
 */

#ifndef TERM_COUNT
#define TERM_COUNT 2
#endif
#ifndef GENERATION_COUNT
#define GENERATION_COUNT 1
#endif
#ifndef WRITE_COUNT
#define WRITE_COUNT 2
#endif
#ifndef HAS_READER
#define HAS_READER 0
#endif
#ifndef HAS_COLLECTION
#define HAS_COLLECTION 0
#endif
#ifndef HAS_DELETION
#define HAS_DELETION 0
#endif
/* Without it, a member receives and syncs a batch in one step. */
#ifndef HAS_POWER_LOSS
#define HAS_POWER_LOSS 0
#endif
#ifndef HAS_UNREACHABLE_MEMBER
#define HAS_UNREACHABLE_MEMBER 0
#endif
/* The members of this many generations can restart and lose their disks. */
#ifndef FAULTY_GENERATION_COUNT
#define FAULTY_GENERATION_COUNT GENERATION_COUNT
#endif
#ifndef CHECKS_LIVENESS
#define CHECKS_LIVENESS 0
#endif
#ifndef REMOVED_RULE
#define REMOVED_RULE 0
#endif

/* The rules. test_quorum_log.py removes each, and requires a counterexample. */
mtype:rule = {
  /* Committing */
  commit_needs_two_members,
  acknowledge_after_sync,
  append_without_gaps,
  reveal_after_commit,
  upload_only_committed,
  unresolved_write_is_indeterminate,
  trim_after_checkpoint,
  /* Opening and closing a generation */
  create_is_durable,
  create_names_process,
  create_never_reopens,
  root_names_created_members,
  append_after_root_update,
  no_store_commit_during_root_update,
  switch_stops_appends,
  switch_uploads_all,
  delete_leaves_tombstone,
  delete_after_root_update,
  delete_spares_later_terms,
  /* Replacing a generation without a pause */
  overlap_commits_on_old,
  overlap_commits_on_new,
  overlap_uploads_base,
  overlap_probes_old,
  overlap_probes_new,
  /* Takeover */
  claim_keeps_generation,
  seal_stops_appends,
  seal_stops_acknowledgments,
  recovery_read_seals,
  restart_seals,
  restarted_member_is_not_intact,
  unknown_is_not_empty,
  at_most_one_unknown,
  recovery_skips_one_member,
  recovery_takes_longest_tail,
  recovery_seals_store,
  root_read_before_upload,
  upload_under_own_term,
  /* Fresh reads */
  only_primary_commits,
  proof_needs_primary,
  proof_needs_two_members,
  proof_names_generation,
  proof_names_probe,
  proof_after_root_update,
  switch_stops_proofs,
  store_proof_reads_root_first,
  store_proof_dates_from_root,
  member_proof_needs_two_members,
  member_proof_reads_store,
  member_proof_reads_root_last
};
#define HOLDS(rule) (REMOVED_RULE != rule)

#define MEMBER_COUNT 3
#define NO_GENERATION GENERATION_COUNT
#define BIT(index) (1 << (index))
#define MAX(a, b) (((a) > (b)) -> (a) : (b))

#define FIRST_WRITE(log) ((log) & (0 - (log)))
#define NEXT_WRITE(prefix, log) FIRST_WRITE((log) & ~(prefix))
#define IS_PREFIX(prefix, log) ((prefix) == (log) || (((prefix) & ~(log)) == 0 && NEXT_WRITE(prefix, log) > (prefix)))

/* ---- What clients have observed ---- */

byte write_count;
byte visible_log;    /* The longest log that was acknowledged, or that a follower could have served. */
byte refused_writes;

inline reveal_log(log) {
  assert(IS_PREFIX(visible_log, log) || IS_PREFIX(log, visible_log));
  visible_log = MAX(visible_log, log);
  assert((visible_log & refused_writes) == 0)
}

/* ---- The object store ---- */

byte root_term;
byte root_generation = NO_GENERATION;
byte checkpoint_log, checkpoint_term = 1, checkpoint_sequence;

/* A slot is free, a seal, or a segment. A segment is represented by the log that ends with it. */
#define FREE 0
#define SEAL 255
#define SLOT_COUNT (WRITE_COUNT + 1)
byte slots[TERM_COUNT * SLOT_COUNT];
#define SLOT(term, sequence) slots[((term) - 1) * SLOT_COUNT + (sequence)]

/* ---- Generations, and their state on each member ---- */

#define ABSENT 0     /* It answers "unknown", but would accept the create request. */
#define OPEN 1
#define SEALED 2     /* In memory only. */
#define RESTARTED 3  /* Sealed, and its tail may be that of an old disk image. */
#define UNKNOWN 4    /* It refuses the create request, because of a tombstone or another process id. */

typedef Generation {
  byte owner_term;  /* 0 until the create requests are sent. */
  byte base_log;    /* The root has it, as the first position. */
  byte sent_writes, trimmed_writes;
  byte state[MEMBER_COUNT], tail[MEMBER_COUNT], acknowledged[MEMBER_COUNT], flags[MEMBER_COUNT];
  byte lost_disk_count;
  bool was_opened, is_deletion_sent
}
Generation generations[GENERATION_COUNT + 1];
#define G generations[g]

#define IN_ROOT 1         /* It confirmed the creation, so the root names it. */
#define UNREACHABLE 2
#define PROBED 4          /* It has told the reader that the generation is open. */
#define OLD_DISK 8
#define READ_BY(term) (8 << (term))
#define HAS_FLAG(g, m, flag) ((generations[g].flags[m] & (flag)) != 0)
#define COUNT_FLAG(g, flag) (HAS_FLAG(g, 0, flag) + HAS_FLAG(g, 1, flag) + HAS_FLAG(g, 2, flag))
#define SET_FLAG(g, m, flag) generations[g].flags[m] = generations[g].flags[m] | (flag)
#define IS_INTACT(g, m) (generations[g].state[m] == OPEN || generations[g].state[m] == SEALED)
#define IS_KNOWN(g, m) (IS_INTACT(g, m) || generations[g].state[m] == RESTARTED)

hidden byte i, scratch;

/* Members are interchangeable, so each step sorts them. That divides the states by up to six for each generation. */
#define SORTED generations[sorted_index]
#define SORT_KEY(m) (SORTED.state[m] << 24 | SORTED.tail[m] << 16 | SORTED.acknowledged[m] << 8 | SORTED.flags[m])
#define SWAP(array, m) scratch = array[m]; array[m] = array[m + 1]; array[m + 1] = scratch
inline sort_pair(sorted_index, first) {
  if
  :: SORT_KEY(first) < SORT_KEY(first + 1) ->
     SWAP(SORTED.state, first); SWAP(SORTED.tail, first); SWAP(SORTED.acknowledged, first); SWAP(SORTED.flags, first)
  :: else
  fi
}
inline sort_members(index) { sort_pair(index, 0); sort_pair(index, 1); sort_pair(index, 0); skip }

/* Member `m` of generation `g`. Generations fail independently, so they need not have the same log nodes. */
proctype run_member(byte g; byte m) {
end:
  do
  /* A delayed or repeated create request. */
  :: d_step {
       G.was_opened && HAS_FLAG(g, m, IN_ROOT) &&
       (G.state[m] == ABSENT || (!HOLDS(create_never_reopens) && G.state[m] == SEALED)) ->
       G.state[m] = OPEN;
       sort_members(g)
     }
  :: d_step {
       (G.state[m] == OPEN || (!HOLDS(seal_stops_appends) && G.state[m] == SEALED)) && HAS_FLAG(g, m, IN_ROOT) &&
       G.tail[m] <= G.acknowledged[m] && G.tail[m] != G.sent_writes ->
       G.tail[m] = G.tail[m] | NEXT_WRITE(G.tail[m], G.sent_writes);
       G.acknowledged[m] = (HAS_POWER_LOSS -> G.acknowledged[m] : G.tail[m]);
       sort_members(g)
     }
  /* The sync completes. A seal reports only synced batches, so that it never waits for the disk. */
  :: d_step {
       (G.state[m] == OPEN || (!HOLDS(seal_stops_acknowledgments) && G.state[m] == SEALED)) &&
       G.tail[m] > G.acknowledged[m] ->
       G.acknowledged[m] = (HOLDS(append_without_gaps) -> G.tail[m] : G.sent_writes);
       sort_members(g)
     }
  :: d_step {
       G.is_deletion_sent && IS_KNOWN(g, m) ->
       G.state[m] = (HOLDS(delete_leaves_tombstone) || G.state[m] == RESTARTED -> UNKNOWN : ABSENT);
       G.tail[m] = 0;
       sort_members(g)
     }

  /* A restart. */
  :: d_step {
       g < FAULTY_GENERATION_COUNT && IS_INTACT(g, m) ->
       G.state[m] = (!HOLDS(create_is_durable) && G.tail[m] == 0 -> UNKNOWN : (HOLDS(restart_seals) -> RESTARTED : OPEN));
       sort_members(g)
     }
  /* It was a power loss. */
  :: d_step {
       G.state[m] == RESTARTED && G.tail[m] > (HOLDS(acknowledge_after_sync) -> G.acknowledged[m] : 0) ->
       G.tail[m] = (HOLDS(acknowledge_after_sync) -> G.acknowledged[m] : 0);
       sort_members(g)
     }
  /* Any number of disks are empty or visibly damaged. */
  :: d_step {
       G.state[m] == RESTARTED && COUNT_FLAG(g, OLD_DISK) == 0 && G.lost_disk_count < MEMBER_COUNT ->
       G.state[m] = (HOLDS(create_names_process) -> UNKNOWN : ABSENT);
       G.tail[m] = 0;
       G.lost_disk_count++;
       sort_members(g)
     }
  /* Or one disk silently lacks a suffix: it is an old image, or its last synced block looks like a torn write. */
  :: d_step {
       G.state[m] == RESTARTED && G.tail[m] != 0 && G.lost_disk_count == 0 &&
       COUNT_FLAG(g, OLD_DISK) == HAS_FLAG(g, m, OLD_DISK) ->
       SET_FLAG(g, m, OLD_DISK);
       G.tail[m] = G.tail[m] & (G.tail[m] > 7 -> 7 : (G.tail[m] > 3 -> 3 : G.tail[m] > 1));
       sort_members(g)
     }

  :: d_step { HAS_UNREACHABLE_MEMBER && G.was_opened && COUNT_FLAG(g, UNREACHABLE) == 0 -> SET_FLAG(g, m, UNREACHABLE); sort_members(g) }
  od
}

/* ---- Nodes ---- */

#define FOLLOWING 0
#define RECOVERING 1  /* It has claimed its term, and seals the members and the store's log, in any order. */
#define SERVING 2     /* Writes commit on `generation`, or in the store if there is none. */
#define DRAINING 3    /* It uploads all of `sent_log`. A takeover and a switch are the same from here on. */
#define UPDATING 4    /* It has sent the root that names `next_generation`, and does not know the outcome. */
#define DEPOSED 5

/* While a node is SERVING, it can send each write to `next_generation` first, and then commit it on `generation`. */
#define NO_OVERLAP 0
#define BEFORE_UPDATE 1
#define AFTER_UPDATE 2  /* The root has named `next_generation`, but the node does not know that. */

typedef Node {
  byte phase, overlap;
  byte generation = NO_GENERATION, next_generation = NO_GENERATION;
  byte sent_log, committed_log, stored_log;
  byte slot_term, slot_sequence;
  byte intact_count, unknown_count
}
Node nodes[TERM_COUNT];
#define N nodes[term - 1]
#define CURRENT generations[N.generation]
#define NEXT generations[N.next_generation]

byte generation_count;

#define ROOT_MEMBER_COUNT COUNT_FLAG(N.generation, IN_ROOT)
/* Each committed batch is on two members, so all members but one include one of those. */
#define HAS_RECOVERY_QUORUM                                                                           \
  ((HOLDS(recovery_skips_one_member) && N.intact_count >= ROOT_MEMBER_COUNT - 1) ||                   \
   (COUNT_FLAG(N.generation, READ_BY(term)) == ROOT_MEMBER_COUNT && (N.unknown_count <= 1 || !HOLDS(at_most_one_unknown))))

#define CAN_READ_TAIL(m)                                                                              \
  (N.phase == RECOVERING && (CURRENT.flags[m] & (IN_ROOT | UNREACHABLE | READ_BY(term))) == IN_ROOT)
inline read_tail(m) {
  SET_FLAG(N.generation, m, READ_BY(term));
  if
  :: IS_INTACT(N.generation, m) ->
     N.intact_count++;
     CURRENT.state[m] = (HOLDS(recovery_read_seals) -> SEALED : CURRENT.state[m])
  :: CURRENT.state[m] == RESTARTED -> N.intact_count = N.intact_count + !HOLDS(restarted_member_is_not_intact)
  :: else ->
     N.unknown_count++;
     N.intact_count = N.intact_count + !HOLDS(unknown_is_not_empty)
  fi;
  scratch = CURRENT.base_log | (CURRENT.tail[m] & (IS_INTACT(N.generation, m) -> CURRENT.acknowledged[m] : 255));
  N.sent_log = (HOLDS(recovery_takes_longest_tail) -> MAX(N.sent_log, scratch) : scratch);
  sort_members(N.generation)
}

inline forget_replies() {
  N.intact_count = 0;
  N.unknown_count = 0;
  for (i : 0 .. MEMBER_COUNT - 1) { CURRENT.flags[i] = CURRENT.flags[i] & ~READ_BY(term) }
  sort_members(N.generation)
}

inline create_on_member(m) {
  NEXT.state[m] = OPEN;
  SET_FLAG(N.next_generation, m, IN_ROOT)
}

inline step_down() {
  refused_writes = refused_writes | (HOLDS(unresolved_write_is_indeterminate) || N.phase != SERVING ->
                                     0 : N.sent_log & ~N.committed_log & CURRENT.sent_writes);
  forget_replies();
  N.phase = DEPOSED;
  N.overlap = NO_OVERLAP;
  N.generation = NO_GENERATION;
  N.next_generation = NO_GENERATION;
  N.sent_log = 0; N.committed_log = 0; N.stored_log = 0;
  N.slot_term = 0; N.slot_sequence = 0
}

#define IS_USING_QUORUM (N.phase == SERVING && N.generation != NO_GENERATION)

/* A PUT with If-None-Match. A follower applies a segment on sight, however long it has been paused before that slot. */
inline put_segment(log) {
  if
  :: SLOT(N.slot_term, N.slot_sequence) == FREE ->
     N.stored_log = log;
     SLOT(N.slot_term, N.slot_sequence) = N.stored_log;
     N.slot_sequence++;
     reveal_log(N.stored_log);
     /* Followers can see the segment before this node does, so it must not advance the replies to probes. */
     N.committed_log = (IS_USING_QUORUM -> N.committed_log : MAX(N.committed_log, N.stored_log))
  :: else -> step_down()
  fi
}

/* The writes before an overlap are uploaded even if the old members have failed. */
#define RELEASED_LOG (N.overlap == NO_OVERLAP -> N.committed_log : MAX(N.committed_log, NEXT.base_log))
#define UPLOAD_LIMIT (IS_USING_QUORUM && HOLDS(upload_only_committed) -> RELEASED_LOG : N.sent_log)
#define CAN_UPLOAD                                                                                    \
  (N.stored_log < UPLOAD_LIMIT && (N.phase != RECOVERING || (!HOLDS(upload_under_own_term) && HAS_RECOVERY_QUORUM)))

#define HAS_QUORUM(generation, write)                                                                 \
  (((generation.acknowledged[0] & (write)) != 0) + ((generation.acknowledged[1] & (write)) != 0) +    \
   ((generation.acknowledged[2] & (write)) != 0) >= (HOLDS(commit_needs_two_members) -> 2 : 1))
#define UNCOMMITTED_WRITE NEXT_WRITE(N.committed_log, N.sent_log)
#define CAN_COMMIT                                                                                    \
  (HAS_QUORUM(CURRENT, UNCOMMITTED_WRITE) || (!HOLDS(overlap_commits_on_old) && HAS_QUORUM(NEXT, UNCOMMITTED_WRITE)))
#define HELD_WRITE NEXT_WRITE(CURRENT.sent_writes, NEXT.sent_writes)

#define ACCEPTS_WRITES                                                                                \
  (N.phase == SERVING ||                                                                              \
   (N.phase == UPDATING && (N.generation == NO_GENERATION ->                                          \
                            !HOLDS(no_store_commit_during_root_update) : !HOLDS(switch_stops_appends))))

/* No root can name such a generation again: earlier terms cannot update the root, and this node will not. */
#define CAN_DELETE(g)                                                                                 \
  (HAS_DELETION && g < generation_count && !generations[g].is_deletion_sent && N.phase != DEPOSED &&  \
   (generations[g].owner_term <= term || !HOLDS(delete_spares_later_terms)) && g != N.next_generation && \
   (g != N.generation || (N.phase == UPDATING && !HOLDS(delete_after_root_update))))

inline open_next_generation() {
  N.phase = SERVING;
  N.generation = N.next_generation;
  N.next_generation = NO_GENERATION;
  if
  :: N.generation != NO_GENERATION ->
     CURRENT.was_opened = true;
     N.sent_log = CURRENT.base_log;
     N.committed_log = CURRENT.base_log
  :: else
  fi
}

/* Recovery may wait only after the loss of two disks, or for an unreachable member while another one is not intact. */
#define IS_USABLE(m) (IS_INTACT(N.generation, m) && !HAS_FLAG(N.generation, m, UNREACHABLE))
#define MAY_RECOVERY_WAIT                                                                             \
  (CURRENT.lost_disk_count > 1 ||                                                                     \
   (COUNT_FLAG(N.generation, UNREACHABLE) > 0 && IS_USABLE(0) + IS_USABLE(1) + IS_USABLE(2) < ROOT_MEMBER_COUNT - 1))

proctype run_node(byte term) {
end_following:
  d_step {
    root_term == term - 1 ->
    root_term = term;
    root_generation = (HOLDS(claim_keeps_generation) -> root_generation : NO_GENERATION);
    N.phase = RECOVERING;
    N.generation = root_generation;
    N.stored_log = checkpoint_log;
    N.slot_term = checkpoint_term;
    N.slot_sequence = checkpoint_sequence
  }
  do
  /* Takeover. */
  :: d_step { CAN_READ_TAIL(0) -> read_tail(0) }
  :: d_step { CAN_READ_TAIL(1) -> read_tail(1) }
  :: d_step { CAN_READ_TAIL(2) -> read_tail(2) }
  :: d_step {
       N.phase == RECOVERING && N.slot_term < term ->
       scratch = SLOT(N.slot_term, N.slot_sequence);
       if
       :: scratch == FREE || scratch == SEAL ->
          SLOT(N.slot_term, N.slot_sequence) = (HOLDS(recovery_seals_store) -> SEAL : FREE);
          N.slot_term++
       :: else ->
          N.stored_log = scratch;
          N.slot_sequence++
       fi
     }
  :: d_step {
       N.phase == RECOVERING && N.slot_term == term && HAS_RECOVERY_QUORUM &&
       (root_term == term || !HOLDS(root_read_before_upload)) ->
       N.sent_log = MAX(N.sent_log, N.stored_log);
       /* Durability: it has every visible write, and the members still have those that the store lacks. */
       assert(root_term != term || IS_PREFIX(visible_log, N.sent_log));
       assert(root_term != term || ((CURRENT.base_log | CURRENT.trimmed_writes) & ~N.stored_log) == 0);
       N.committed_log = N.stored_log;
       forget_replies();
       N.phase = DRAINING
     }

  /* Writes. */
  :: d_step {
       ACCEPTS_WRITES && write_count < WRITE_COUNT ->
       N.sent_log = N.sent_log | BIT(write_count);
       if
       :: N.overlap != NO_OVERLAP -> NEXT.sent_writes = NEXT.sent_writes | BIT(write_count)
       :: else -> CURRENT.sent_writes = (N.generation == NO_GENERATION -> 0 : CURRENT.sent_writes | BIT(write_count))
       fi;
       write_count++;
       if
       :: !HOLDS(reveal_after_commit) && N.generation != NO_GENERATION -> reveal_log(N.sent_log)
       :: else
       fi
     }
  :: d_step {
       CAN_COMMIT && (CURRENT.owner_term == term || !HOLDS(only_primary_commits)) ->
       N.committed_log = N.committed_log | NEXT_WRITE(N.committed_log, N.sent_log);
       reveal_log(N.committed_log)
     }
  :: d_step { CAN_UPLOAD -> scratch = UPLOAD_LIMIT; put_segment(scratch) }
  :: d_step { CAN_UPLOAD -> scratch = N.stored_log | NEXT_WRITE(N.stored_log, N.sent_log); put_segment(scratch) }

  /* A checkpoint, with the trim and the collection that follow it. */
  :: d_step {
       HAS_COLLECTION && N.phase == SERVING && root_term == term && N.stored_log > checkpoint_log ->
       checkpoint_log = N.stored_log;
       checkpoint_term = term;
       checkpoint_sequence = N.slot_sequence;
       CURRENT.trimmed_writes = CURRENT.sent_writes & (HOLDS(trim_after_checkpoint) -> N.stored_log : N.committed_log);
       for (i : 0 .. TERM_COUNT * SLOT_COUNT - 1) {
         slots[i] = (i % SLOT_COUNT < checkpoint_sequence && slots[i] != SEAL -> FREE : slots[i])
       }
       skip
     }

  /* Opening, switching and closing. Members are symmetric, so they confirm the creation in order. */
  :: d_step {
       (N.phase == SERVING || N.phase == DRAINING) && N.next_generation == NO_GENERATION &&
       generation_count < GENERATION_COUNT ->
       N.next_generation = generation_count;
       generation_count++;
       NEXT.owner_term = term;
       create_on_member(0);
       create_on_member(1)
     }
  :: d_step {
       N.next_generation != NO_GENERATION && N.phase != UPDATING && N.overlap == NO_OVERLAP &&
       !HAS_FLAG(N.next_generation, 2, IN_ROOT) ->
       create_on_member(2);
       sort_members(N.next_generation)
     }
  /* From one generation to another. */
  :: d_step {
       IS_USING_QUORUM && N.next_generation != NO_GENERATION && N.overlap == NO_OVERLAP ->
       N.overlap = BEFORE_UPDATE;
       NEXT.base_log = N.sent_log
     }
  :: d_step {
       N.overlap != NO_OVERLAP && HELD_WRITE != 0 && (HAS_QUORUM(NEXT, HELD_WRITE) || !HOLDS(overlap_commits_on_new)) ->
       CURRENT.sent_writes = CURRENT.sent_writes | HELD_WRITE
     }
  :: d_step {
       N.overlap == BEFORE_UPDATE && root_term == term && (N.stored_log >= NEXT.base_log || !HOLDS(overlap_uploads_base)) ->
       root_generation = N.next_generation;
       N.overlap = AFTER_UPDATE
     }
  :: d_step {
       N.overlap == AFTER_UPDATE ->
       N.committed_log = RELEASED_LOG;
       N.overlap = NO_OVERLAP;
       N.generation = N.next_generation;
       N.next_generation = NO_GENERATION;
       CURRENT.was_opened = true
     }
  /* The update has failed for good, because a new member is no longer configured. The node closes the generation. */
  :: d_step {
       N.overlap == BEFORE_UPDATE ->
       N.overlap = NO_OVERLAP;
       N.next_generation = NO_GENERATION;
       N.phase = DRAINING
     }
  /* From or to the store, with a pause. */
  :: d_step {
       N.phase == SERVING && (N.generation == NO_GENERATION) != (N.next_generation == NO_GENERATION) ->
       N.phase = DRAINING
     }
  :: d_step {
       N.phase == DRAINING && (N.stored_log == N.sent_log || !HOLDS(switch_uploads_all)) ->
       if
       :: N.next_generation != NO_GENERATION ->
          NEXT.base_log = N.sent_log;
          SET_FLAG(N.next_generation, 2, (HOLDS(root_names_created_members) -> 0 : IN_ROOT))
       :: else
       fi;
       N.phase = (N.generation == N.next_generation -> SERVING : UPDATING)
     }
  :: d_step {
       N.phase == UPDATING && root_term == term && root_generation != N.next_generation ->
       root_generation = N.next_generation;
       /* Without a generation, or with an empty one, the store is the whole database. */
       assert(IS_PREFIX(visible_log, N.stored_log))
     }
  /* It learns the outcome. Delaying its next step has the effect of a delayed reply. */
  :: d_step {
       N.phase == UPDATING &&
       ((root_term == term && root_generation == N.next_generation) || !HOLDS(append_after_root_update)) ->
       open_next_generation()
     }
  :: d_step { CAN_DELETE(0) -> generations[0].is_deletion_sent = true }
  :: d_step { CAN_DELETE(1) -> generations[1].is_deletion_sent = true }
#if GENERATION_COUNT > 2
  :: d_step { CAN_DELETE(2) -> generations[2].is_deletion_sent = true }
#endif

  /* Liveness. No step above can repeat forever, so the newest node ends here unless it is paused or replaced. */
  :: atomic {
       else ->
       assert(!CHECKS_LIVENESS || root_term != term ||
              (N.phase == SERVING && write_count == WRITE_COUNT && N.stored_log == N.sent_log) ||
              (N.phase == RECOVERING && MAY_RECOVERY_WAIT))
     }
  od
}

/* ---- One read that needs a proof of freshness ---- */

#define ANSWERS_PROBES_FOR(g)                                                                         \
  ((IS_USING_QUORUM && (N.generation == g || !HOLDS(proof_names_generation))) || \
   (!HOLDS(proof_after_root_update) && N.phase == UPDATING && N.next_generation == g) ||              \
   (!HOLDS(switch_stops_proofs) && N.phase != DEPOSED && G.was_opened && G.owner_term == term))
#define CONFIRMS_GENERATION(m) (G.state[m] == OPEN && !HAS_FLAG(g, m, PROBED) && COUNT_FLAG(g, PROBED) < 2)

/*
 * During an overlap the root may name either generation, so the primary also asks the members of the new one. A follower
 * asks only one generation, so the primary then does not report its positions without a proof.
 */
#define CONFIRMS_NEW_GENERATION(m)                                                                    \
  (generations[new_generation].state[m] == OPEN && !HAS_FLAG(new_generation, m, PROBED) && COUNT_FLAG(new_generation, PROBED) < 2)
#define IS_CONFIRMED(g) (COUNT_FLAG(g, PROBED) >= (HOLDS(proof_needs_two_members) -> 2 : 1))

inline confirm_generation(m) {
  SET_FLAG(g, m, PROBED);
  proven_log = (HOLDS(proof_needs_primary) -> proven_log : MAX(proven_log, G.base_log | G.tail[m]));
  sort_members(g)
}

/* Asks the primary of `term` and the members of generation `g`, which may both be outdated. */
proctype read_with_quorum_proof(byte term; byte g) {
  byte expected_log, proven_log, new_generation = NO_GENERATION;
  bool has_primary_reply;
end_arrival:
  d_step { visible_log != 0 -> expected_log = visible_log }
end:
  do
  :: d_step {
       !has_primary_reply && ANSWERS_PROBES_FOR(g) ->
       has_primary_reply = true;
       proven_log = RELEASED_LOG;
       new_generation = (N.overlap == NO_OVERLAP -> NO_GENERATION : N.next_generation)
     }
  :: d_step { CONFIRMS_NEW_GENERATION(0) -> SET_FLAG(new_generation, 0, PROBED); sort_members(new_generation) }
  :: d_step { CONFIRMS_NEW_GENERATION(1) -> SET_FLAG(new_generation, 1, PROBED); sort_members(new_generation) }
  :: d_step { CONFIRMS_NEW_GENERATION(2) -> SET_FLAG(new_generation, 2, PROBED); sort_members(new_generation) }
  :: d_step { CONFIRMS_GENERATION(0) -> confirm_generation(0) }
  :: d_step { CONFIRMS_GENERATION(1) -> confirm_generation(1) }
  :: d_step { CONFIRMS_GENERATION(2) -> confirm_generation(2) }
  /* A later read takes the replies to an earlier probe for its own. */
  :: d_step { !HOLDS(proof_names_probe) -> expected_log = visible_log }
  :: d_step {
       (has_primary_reply || (!HOLDS(proof_needs_primary) && G.was_opened)) &&
       (new_generation == NO_GENERATION -> IS_CONFIRMED(g) :
        (IS_CONFIRMED(g) || !HOLDS(overlap_probes_old)) && (IS_CONFIRMED(new_generation) || !HOLDS(overlap_probes_new))) ->
       assert(IS_PREFIX(expected_log, proven_log))
     }
  od
}

/* Without the primary, it asks the members of the generation in its root for their last batch, and reads the store. */
inline probe_member(m) { SET_FLAG(g, m, PROBED); proven_log = MAX(proven_log, (G.tail[m] == 0 -> 0 : G.base_log | G.tail[m])); sort_members(g) }
proctype read_with_member_proof() {
  byte g, expected_log, proven_log;
  bool has_read_store, has_read_root;
end_first_root:
  d_step { root_generation != NO_GENERATION -> g = root_generation }
end_arrival:
  d_step { visible_log != 0 -> expected_log = visible_log }
end:
  do
  :: d_step { CONFIRMS_GENERATION(0) -> probe_member(0) }
  :: d_step { CONFIRMS_GENERATION(1) -> probe_member(1) }
  :: d_step { CONFIRMS_GENERATION(2) -> probe_member(2) }
  :: d_step {
       !has_read_store ->
       has_read_store = true;
       proven_log = MAX(proven_log, checkpoint_log);
       for (i : 0 .. TERM_COUNT * SLOT_COUNT - 1) { proven_log = (slots[i] == SEAL -> proven_log : MAX(proven_log, slots[i])) }
       skip
     }
  :: d_step { has_read_store && !has_read_root && root_generation == g -> has_read_root = true }
  :: d_step {
       COUNT_FLAG(g, PROBED) >= (HOLDS(member_proof_needs_two_members) -> 2 : 1) &&
       (has_read_root || (!has_read_store && !HOLDS(member_proof_reads_store) && root_generation == g) ||
        (has_read_store && !HOLDS(member_proof_reads_root_last))) ->
       assert(IS_PREFIX(expected_log, proven_log))
     }
  od
}

/* Reads the root, finds the end of the store's log, and reads the root again. */
proctype read_with_store_proof() {
  byte expected_log, proven_log;
end_first_root:
  d_step { root_generation == NO_GENERATION || !HOLDS(store_proof_reads_root_first) -> expected_log = visible_log }
  d_step {
    expected_log = (HOLDS(store_proof_dates_from_root) -> expected_log : visible_log);
    proven_log = checkpoint_log;
    for (i : 0 .. TERM_COUNT * SLOT_COUNT - 1) { proven_log = (slots[i] == SEAL -> proven_log : MAX(proven_log, slots[i])) }
    skip
  }
end_second_root:
  d_step { root_generation == NO_GENERATION -> assert(IS_PREFIX(expected_log, proven_log)); expected_log = 0; proven_log = 0 }
}

init {
  byte term, g, m;
  atomic {
    for (term : 1 .. TERM_COUNT) { run run_node(term) }
    for (g : 0 .. GENERATION_COUNT - 1) {
      for (m : 0 .. MEMBER_COUNT - 1) { run run_member(g, m) }
    }
    if
    :: HAS_READER -> run read_with_store_proof()
    :: HAS_READER -> run read_with_member_proof()
    :: HAS_READER ->
       select (term : 1 .. TERM_COUNT);
       select (g : 0 .. GENERATION_COUNT - 1);
       run read_with_quorum_proof(term, g)
    :: else
    fi;
    term = 0; g = 0; m = 0
  }
}
