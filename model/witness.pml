/*
 * Members as witnesses, as internal/protocol/witness and internal/server implement them.
 * Run model/check. docs/consensus.md lists the properties and the abstractions.
 *
 * The model starts where consensus.pml loses agreement. Block OLD is certified, any set of
 * members holds it, and the running replicas have no memory of its height. Ordering is
 * reduced to one vote for the other block, NEW. One group stands for all three.
 */

#ifndef MEMBER_COUNT /* at most 4 */
#define MEMBER_COUNT 3
#endif
#ifndef HAS_SILENT_REPLICA /* replica 0 has OLD, and returns at any time */
#define HAS_SILENT_REPLICA 0
#endif
#ifndef HAS_CHANGE /* a signed change permits a candidate without a table */
#define HAS_CHANGE 0
#endif
#ifndef HAS_RETIRED_KEYS /* OLD retires keys with which a dishonest member forges evidence */
#define HAS_RETIRED_KEYS 0
#endif

#define MAJORITY 1
#define WITNESS 2
#define RESTORATION 4
#define DETECTION 8
#define RETIREMENT 16
#ifndef PROPERTIES
#define PROPERTIES (MAJORITY | WITNESS | RESTORATION | DETECTION | RETIREMENT)
#endif

#define NONE 0
#define OLD 1
#define NEW 2
#define FORGED 3

#define REPLICA_COUNT 3
#define AGGREGATOR 1
#define count_bits(mask) (((mask) & 1) + ((mask) >> 1 & 1) + ((mask) >> 2 & 1) + ((mask) >> 3 & 1))
#define has_bit(mask, index) ((mask) >> (index) & 1)

typedef Replica {
  unsigned block : 2;
  /* A verified header above the tip. */
  unsigned witnessed : 2;
  /* NEW after a real fork, or FORGED. */
  unsigned fork : 2;
  bit is_silent
}

Replica replicas[REPLICA_COUNT];
#define self replicas[replica]
#define is_suspended (self.witnessed || self.fork)

/* Sets of members. Those that are online connect at any time, and may miss the round. */
byte holders, online, connected, listed;
/* The holders that were connected when the candidate was signed. */
byte present_holders;
bool has_candidate, has_table, is_candidate_above_old;
/* The aggregator had a proof when it signed, and sent that first. */
bool is_proof_ahead;
byte voters;
#define is_new_certified (count_bits(voters) >= 2)

/* The verifier names the violated one of these variables. */
hidden byte majority, witness, restoration, detection, retirement;
hidden byte scan_index;

inline check_property(property, result, condition) {
  result = !(PROPERTIES & property) || (condition);
  assert(result)
}

inline receive_header(recipient, header) {
  if
  :: replicas[recipient].block == NONE && replicas[recipient].witnessed != FORGED -> replicas[recipient].witnessed = header
#ifndef BUG_NO_COMPARISON
  :: replicas[recipient].block + header == OLD + NEW && header != FORGED -> replicas[recipient].fork = NEW
#endif
  :: else
  fi
}

/* A proof under a later configuration is not verifiable, and then only the claimed height counts. */
inline submit_share(member, is_verifiable) {
  d_step {
    has_bit(online & ~connected, member) && !self.is_silent;
    printf("replica %d gets the submission of member %d\n", replica, member);
    connected = connected | 1 << member;
#ifndef BUG_LATE_PROOF
    if
    :: has_bit(holders, member) && is_verifiable ->
       receive_header(replica, OLD);
#ifndef BUG_NO_FORWARDING
       /* The proof precedes the worker's list on their connection. */
       receive_header(AGGREGATOR, OLD)
#endif
    :: else
    fi;
#endif
    if
    :: !has_candidate ->
       present_holders = present_holders | (holders & is_verifiable << member);
#ifdef BUG_COUNT_ANY_MEMBER
       listed = listed | 1 << member
#else
       listed = listed | (!has_bit(holders, member) || self.block || self.witnessed) << member;
#ifndef BUG_IGNORE_WITNESSED_HEIGHT
       is_candidate_above_old = (listed & holders) != 0
#endif
#endif
    :: else
    fi
  }
}

#ifdef BUG_CHANGE_WITHOUT_WAIT
#define has_heard_witnesses true
#else
#define has_heard_witnesses (connected == online)
#endif

inline sign_candidate(with_table) {
  d_step {
    replica == AGGREGATOR && !has_candidate &&
      (with_table -> 2 * count_bits(listed) > MEMBER_COUNT : HAS_CHANGE && has_heard_witnesses && !is_suspended && self.block == NONE);
    printf("replica %d signs a candidate, with a table: %d\n", replica, with_table);
    has_candidate = true; has_table = with_table;
    is_candidate_above_old = is_candidate_above_old && with_table;
#ifndef BUG_NO_FORWARDING
    is_proof_ahead = self.witnessed == OLD;
#endif
    /* A change waits long enough for every member that is online. */
    present_holders = present_holders | (with_table -> 0 : holders & online & ~connected);
    listed = 0
  }
}

inline sign_vote() {
  d_step {
    has_candidate && !self.is_silent && self.block == NONE && !has_bit(voters, replica) && !is_candidate_above_old && !is_proof_ahead && !is_suspended;
    printf("replica %d votes\n", replica);
    voters = voters | 1 << replica;
    check_property(MAJORITY, majority, !is_new_certified || !has_table || 2 * count_bits(holders) < MEMBER_COUNT);
    check_property(WITNESS, witness, !is_new_certified || !present_holders)
  }
}

inline store_block(stored) {
  printf("replica %d stores block %d\n", replica, stored);
  self.block = stored;
#ifdef BUG_KEEP_RETIRED_EVIDENCE
  self.witnessed = (self.witnessed == FORGED -> FORGED : NONE)
#else
  self.witnessed = NONE;
  self.fork = (stored == OLD && self.fork == FORGED -> NONE : self.fork)
#endif
}

#define is_served(index, stored) (!replicas[index].is_silent && replicas[index].block == stored)
#define can_fetch(stored) (is_served(0, stored) || is_served(1, stored) || is_served(2, stored))
#ifdef BUG_NO_UPLOAD
#define can_upload false
#else
#define can_upload (self.witnessed && !self.fork && (holders & connected))
#endif

/* A member repeats its proof in every round until its worker has that height. */
#define is_proof_due ((holders & connected) && self.block == NONE && !self.witnessed)
#ifdef BUG_NO_COMPARISON
#define is_conflict_due false
#else
/* A node with OLD cannot extend its tip, and sends both headers to its peers, which do so too. */
#define is_conflict_due (can_fetch(NEW) && ((holders & connected) || can_fetch(OLD)))
#endif

#define for_each_member(action, argument) :: action(0, argument) :: action(1, argument) :: action(2, argument) :: action(3, argument)

proctype run_replica(byte replica) {
end:
  do
  for_each_member(submit_share, true)
  for_each_member(submit_share, false)
  :: sign_candidate(true)
  :: sign_candidate(false)
  :: sign_vote()
  :: d_step { self.is_silent; self.is_silent = false }
  :: d_step { !self.is_silent && is_proof_due; self.witnessed = OLD }
  :: d_step { self.block == NONE && is_new_certified; store_block(NEW) }
  :: d_step { self.block == NONE && (can_fetch(OLD) || can_upload); store_block(OLD) }
  :: d_step { !self.is_silent && self.fork != NEW && is_conflict_due; self.fork = NEW }
#if HAS_RETIRED_KEYS
  :: d_step { self.block == NONE && self.witnessed != FORGED; self.witnessed = FORGED }
  :: d_step { self.block == NONE && !self.fork; self.fork = FORGED }
#endif
  od
}

/* Every run is finite. The last three properties hold when no step is left. */
init {
  atomic {
    select (holders : 0 .. 15);
    select (online : 0 .. 15);
    holders = holders % (1 << MEMBER_COUNT); online = online % (1 << MEMBER_COUNT);
    replicas[0].is_silent = HAS_SILENT_REPLICA; replicas[0].block = HAS_SILENT_REPLICA * OLD;
    run run_replica(0); run run_replica(1); run run_replica(2)
  }
  timeout;
  d_step {
    restoration = true; detection = true; retirement = true;
    for (scan_index : 0 .. REPLICA_COUNT - 1) {
      if
      :: !HAS_SILENT_REPLICA && !(holders & online)
      :: else ->
         restoration = restoration && (is_new_certified || replicas[scan_index].block == OLD);
         detection = detection && (!can_fetch(NEW) || replicas[scan_index].fork == NEW);
         retirement = retirement && (is_new_certified || !replicas[scan_index].witnessed && !replicas[scan_index].fork)
      fi
    }
    check_property(RESTORATION, restoration, restoration);
    check_property(DETECTION, detection, detection);
    check_property(RETIREMENT, retirement, retirement)
  }
}
