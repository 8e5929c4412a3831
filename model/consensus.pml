/*
 * One height of ordering, decryption release and start-up recovery, as
 * internal/protocol/consensus and internal/server/replica implement them. Run model/check.
 * docs/consensus.md lists the properties and the abstractions.
 *
 * Only honest replicas are processes. A dishonest group signs everything, so it
 * drops out of the quorum condition, and it answers every recovery request with
 * "intact disk, no votes". Its behaviors include those of a group with rolled-back
 * or empty disks. Every proposer equivocates. A signature stays available for ever,
 * and any replica may receive it at any time or never.
 */

/* Size. Replica masks have bit (group * GROUP_SIZE + index). */
#ifndef HONEST_GROUP_COUNT /* 1 or 2 */
#define HONEST_GROUP_COUNT 1
#endif
#ifndef HAS_DISHONEST_GROUP
#define HAS_DISHONEST_GROUP 1
#endif
#ifndef GROUP_SIZE /* at most 6 replicas in all */
#define GROUP_SIZE 3
#endif
#ifndef VIEW_COUNT /* at most 4 */
#define VIEW_COUNT 3
#endif
#ifndef RESTART_COUNT
#define RESTART_COUNT 1
#endif
#ifndef CRASH_MASK /* may restart with an intact disk */
#define CRASH_MASK 0
#endif
#ifndef ROLLBACK_MASK /* may restart with any older disk, undetectably */
#define ROLLBACK_MASK 0
#endif
#ifndef WIPE_MASK /* may restart with an empty disk */
#define WIPE_MASK 0
#endif
#ifndef SILENT_MASK /* may stay silent until a recovering replica stops waiting */
#define SILENT_MASK 63
#endif

#define AGREEMENT 1
#define SECRECY 2
#define DURABILITY 4
#define COMPLETION 8
#define UNIQUENESS 16
#ifndef PROPERTIES
#define PROPERTIES (AGREEMENT | SECRECY | DURABILITY | COMPLETION | UNIQUENESS)
#endif

#define REPLICA_COUNT (HONEST_GROUP_COUNT * GROUP_SIZE)
#define ALL_REPLICAS ((1 << REPLICA_COUNT) - 1)
#define ALL_GROUPS ((1 << HONEST_GROUP_COUNT) - 1)
#define MAJORITY_SIZE (GROUP_SIZE / 2 + 1)
#define GROUP_MASK ((1 << GROUP_SIZE) - 1)
#define OWN_BIT (1 << _pid)
#define OWN_GROUP (_pid / GROUP_SIZE)

#define count_bits(mask) (((mask) & 1) + ((mask) >> 1 & 1) + ((mask) >> 2 & 1) + ((mask) >> 3 & 1) + ((mask) >> 4 & 1))
#define count_in_group(mask, group) count_bits((mask) >> (group) * GROUP_SIZE & GROUP_MASK)
#define is_quorum(mask) (count_in_group(mask, 0) >= MAJORITY_SIZE && count_in_group(mask, HONEST_GROUP_COUNT - 1) >= MAJORITY_SIZE)
#define has_half_of_group(mask) (HAS_DISHONEST_GROUP || 2 * count_in_group(mask, 0) >= GROUP_SIZE || 2 * count_in_group(mask, HONEST_GROUP_COUNT - 1) >= GROUP_SIZE)

/* View 0 stands for the previous height, so view v here is view v-1 in the code. */
#define PREVIOUS_HEIGHT 0
#define FIRST_VIEW 1

/* A ballot is a view and one of the values 0 and 1. A lock is a ballot, or 0. */
#define make_ballot(view, value) (2 * (view) + (value))
#define get_view(ballot) ((ballot) >> 1)
#define get_value(ballot) ((ballot) & 1)
/* A decision is a lock above every view. */
#define DECISION_VIEW (VIEW_COUNT + 1)

#define VOTING 0
#define QUERYING 1 /* Recovery */
#define AT_BARRIER 2 /* Instance with a lockBarrier */

typedef Replica {
  /* Durable. */
  unsigned view : 3;
  unsigned lock : 4;
  bit is_saved; /* a State of this height is on disk */
  bit has_lost_disk;
  /* Volatile. */
  unsigned phase : 2;
  bit has_prevoted;
  unsigned reported_view : 3;
  unsigned reported_lock : 4;
  unsigned first_voting_view : 3;
  byte repliers;
  byte witnesses
}

Replica replicas[REPLICA_COUNT];
#define self replicas[_pid]

/* The honest signers of each message. */
byte prevotes[2 * DECISION_VIEW], precommits[2 * DECISION_VIEW], timeouts[VIEW_COUNT];
#define is_certified(signers) (signers == ALL_REPLICAS)
/* The honest groups that have released their decryption shares, per value. */
byte shares[2];
/* is_decided[value]: a precommit quorum exists, whether or not anyone has seen it. */
bool is_decided[2];
byte restart_count;
/* The two values are symmetric, so the first prevote of a run is for value 0. */
bool is_prevote_signed;

/* The verifier names the violated one of these variables. */
hidden byte agreement, secrecy, durability, completion, uniqueness;
hidden byte scan_index;

/* Signers beyond a group's majority change nothing, so those states are merged. */
inline add_signature(signers) {
  signers = signers | OWN_BIT;
  signers = (count_in_group(signers, OWN_GROUP) >= MAJORITY_SIZE -> signers | GROUP_MASK << OWN_GROUP * GROUP_SIZE : signers)
}

inline check_property(property, result, condition) {
  result = !(PROPERTIES & property) || (condition);
  assert(result)
}

/* A decided candidate is on the disk of an honest replica. */
inline check_durability() {
  durability = !is_decided[0] && !is_decided[1];
  for (scan_index : 0 .. REPLICA_COUNT - 1) {
    durability = durability || replicas[scan_index].lock && is_decided[get_value(replicas[scan_index].lock)]
  }
  check_property(DURABILITY, durability, durability)
}

/*
 * A timeout vote promises nothing and only enables steps of others, so a replica
 * signs it as early as the code can: once its view is on disk.
 */
inline save_state() {
  self.is_saved = true;
  if
  :: self.view < VIEW_COUNT -> add_signature(timeouts[self.view])
  :: else
  fi
}

/* The first view starts without an fsync, which matters only to crash_replica. */
inline raise_view(new_view) {
  if
  :: new_view > self.view -> self.view = new_view; self.has_prevoted = false
  :: else
  fi;
  if
  :: self.view > FIRST_VIEW || self.view == FIRST_VIEW && !(CRASH_MASK & OWN_BIT) -> save_state()
  :: else
  fi
}

inline raise_lock(ballot) {
  if
  :: get_view(ballot) > get_view(self.lock) -> self.lock = ballot; save_state()
  :: else
  fi
}

inline set_phase(new_phase) {
  self.phase = new_phase;
  self.reported_view = 0; self.reported_lock = 0;
  self.repliers = (new_phase == VOTING -> 0 : OWN_BIT);
  self.witnesses = (self.has_lost_disk -> 0 : self.repliers)
}

#define is_running (self.phase != QUERYING && self.view >= FIRST_VIEW)
#define has_decision (get_view(self.lock) == DECISION_VIEW)
#define can_vote (self.phase == VOTING && self.view >= FIRST_VIEW && !has_decision)

#ifdef BUG_RELEASE_ON_LOCK
#define can_release (self.lock != 0)
#else
#define can_release has_decision
#endif

/* What a replica sends as soon as its state is on disk: precommit and decryption shares. */
inline send_output() {
  if
  :: can_vote && get_view(self.lock) == self.view ->
     printf("replica %d precommits %d in view %d\n", _pid, get_value(self.lock), self.view);
     add_signature(precommits[self.lock]);
     is_decided[get_value(self.lock)] = is_decided[get_value(self.lock)] || is_certified(precommits[self.lock]);
     /* The signers of a decided value no longer matter. */
     for (scan_index : 0 .. 2 * DECISION_VIEW - 1) {
       precommits[scan_index] = (is_decided[get_value(scan_index)] -> 0 : precommits[scan_index])
     }
  :: else
  fi;
  if
  :: can_release ->
     printf("replica %d releases shares of %d\n", _pid, get_value(self.lock));
     shares[get_value(self.lock)] = shares[get_value(self.lock)] | 1 << OWN_GROUP;
     check_property(SECRECY, secrecy, is_decided[get_value(self.lock)])
  :: else
  fi;
  check_property(AGREEMENT, agreement, !(is_decided[0] && is_decided[1]));
  check_durability();
  if
  :: has_decision -> self.has_prevoted = false; self.first_voting_view = 0; set_phase(VOTING) /* clears dead variables */
  :: else
  fi
}

/* Ordering. */

#ifdef BUG_IGNORE_LOCK
#define is_allowed_by_lock(value) true
#else
#define is_allowed_by_lock(value) (!self.lock || get_value(self.lock) == value)
#endif

#define can_prevote(value) (can_vote && !self.has_prevoted && is_allowed_by_lock(value))

inline sign_prevote(value) {
  printf("replica %d prevotes %d in view %d\n", _pid, value && is_prevote_signed, self.view);
  add_signature(prevotes[make_ballot(self.view, value && is_prevote_signed)]);
  self.has_prevoted = true; is_prevote_signed = true;
  check_property(UNIQUENESS, uniqueness, !is_certified(prevotes[make_ballot(self.view, 0)]) || !is_certified(prevotes[make_ballot(self.view, 1)]))
}

/* Without a lock, waiting enables no other prevote, so the replica does not wait. */
inline prevote_if_unlocked(value) {
  if
  :: !self.lock && can_prevote(value) -> sign_prevote(value)
  :: else
  fi
}

inline prevote_value(value) {
  d_step { can_prevote(value); sign_prevote(value) }
}

inline adopt_lock(ballot) {
  d_step {
    is_running && get_view(ballot) <= self.view && get_view(ballot) > get_view(self.lock) && is_certified(prevotes[(ballot) % (2 * DECISION_VIEW)]);
    raise_lock(ballot);
    send_output()
  }
}

inline decide_value(value) {
  d_step {
    is_running && !has_decision && is_decided[value];
    raise_lock(make_ballot(DECISION_VIEW, value));
    send_output()
  }
}

inline sign_first_timeout() {
  d_step { is_running && !self.is_saved; save_state() }
}

#ifdef BUG_UNCERTIFIED_VIEW /* one signed message of a higher view suffices */
#define can_leave_view true
#else
#define can_leave_view (self.view == PREVIOUS_HEIGHT || is_certified(timeouts[self.view]))
#endif

/* A jump over several views equals a sequence of these steps. */
inline enter_next_view(value) {
  d_step {
    self.phase != QUERYING && !has_decision && self.view < VIEW_COUNT && can_leave_view;
    printf("replica %d enters view %d\n", _pid, self.view + 1);
    raise_view(self.view + 1);
    prevote_if_unlocked(value)
  }
}

/* Faults. */

inline restart_process() {
  printf("replica %d restarts with view %d and a lock of view %d\n", _pid, self.view, get_view(self.lock));
  restart_count++;
  self.has_prevoted = false; self.first_voting_view = 0;
#ifdef BUG_SKIP_RECOVERY
  set_phase(VOTING);
#else
  set_phase(QUERYING);
  self.reported_view = self.view;
#endif
  check_durability()
}

#define can_restart(mask) (restart_count < RESTART_COUNT && (mask) & OWN_BIT)

/* Power loss can drop the previous block until a State of this height is saved. */
inline crash_replica(loses_block) {
  d_step {
    can_restart(CRASH_MASK) && !(loses_block && self.is_saved);
    self.view = (loses_block -> PREVIOUS_HEIGHT : self.view);
#ifdef BUG_SKIP_FSYNC
    self.lock = 0;
#endif
    restart_process()
  }
}

/* An old disk with a lock equals one without it, followed by adopt_lock. */
inline roll_back_disk(old_view) {
  d_step {
    can_restart(ROLLBACK_MASK) && old_view <= self.view;
    self.view = old_view; self.lock = 0; self.is_saved = old_view > FIRST_VIEW;
    self.has_lost_disk = false;
    restart_process()
  }
}

inline wipe_disk() {
  d_step {
    can_restart(WIPE_MASK);
    self.view = PREVIOUS_HEIGHT; self.lock = 0; self.is_saved = false;
#ifndef BUG_TRUST_EMPTY_DISK
    self.has_lost_disk = true;
#endif
    restart_process()
  }
}

/* Start-up recovery. */

#define peer replicas[peer_index % REPLICA_COUNT]
#define is_awaited(index) (index < REPLICA_COUNT && !(self.repliers & 1 << index))
#define can_stop_waiting \
  (is_quorum(self.repliers) && has_half_of_group(self.witnesses) && !(ALL_REPLICAS & ~self.repliers & ~(SILENT_MASK)))

inline count_reply(peer_index) {
  printf("replica %d reads replica %d: view %d, lock of view %d\n", _pid, peer_index, peer.view, get_view(peer.lock));
  self.repliers = self.repliers | 1 << peer_index;
  self.witnesses = self.witnesses | (!peer.has_lost_disk) << peer_index
}

#ifdef BUG_NO_REPLY_IN_RECOVERY
#define can_reply (peer.phase != QUERYING)
#else
#define can_reply true
#endif

/*
 * The code also merges the replies' locks. That equals adopt_lock after
 * finish_query, so it is forced only in the variant that has to rely on it.
 */
inline receive_reply(peer_index) {
  d_step {
    self.phase == QUERYING && is_awaited(peer_index) && can_reply;
    count_reply(peer_index);
#ifdef BUG_NO_BARRIER
    self.reported_lock = (peer.lock > self.reported_lock -> peer.lock : self.reported_lock);
#endif
    self.reported_view = (peer.view > self.reported_view -> peer.view : self.reported_view)
  }
}

inline finish_query() {
  d_step {
    self.phase == QUERYING && (self.repliers == ALL_REPLICAS || can_stop_waiting);
    raise_view(self.reported_view);
    raise_lock(self.reported_lock);
    if
    :: self.view >= FIRST_VIEW -> save_state()
    :: else
    fi;
#if defined(BUG_SHORT_ABSTENTION)
    self.first_voting_view = self.view + (self.view == PREVIOUS_HEIGHT -> 2 : 1);
#elif defined(BUG_VOTE_AFTER_MERGE)
    self.first_voting_view = self.view + (self.view == PREVIOUS_HEIGHT -> 2 : 0);
#elif defined(BUG_VOTE_AT_NEXT_HEIGHT)
    self.first_voting_view = self.view + (self.view == PREVIOUS_HEIGHT -> 0 : 2);
#else
    self.first_voting_view = self.view + 2;
#endif
    printf("replica %d ends its query with first voting view %d\n", _pid, self.first_voting_view);
    set_phase(AT_BARRIER);
    send_output()
  }
}

inline receive_lock_report(peer_index) {
  d_step {
    self.phase == AT_BARRIER && !has_decision && is_awaited(peer_index) && peer.view >= self.first_voting_view;
    count_reply(peer_index);
    raise_view(peer.view);
    raise_lock(peer.lock);
    send_output()
  }
}

#ifdef BUG_NO_BARRIER
#define has_lock_reports true
#else
#define has_lock_reports (self.repliers == ALL_REPLICAS || can_stop_waiting)
#endif

inline pass_barrier(value) {
  d_step {
    self.phase == AT_BARRIER && !has_decision && self.view >= self.first_voting_view && has_lock_reports;
    self.has_lost_disk = false; self.first_voting_view = 0;
    set_phase(VOTING);
    prevote_if_unlocked(value);
    send_output()
  }
}

/* Each action ignores arguments beyond the configured size. */
#define for_each_bit(action) :: action(0) :: action(1)
#define for_each_view(action) for_each_bit(action) :: action(2) :: action(3) :: action(4)
#define for_each_ballot(action) :: action(2) :: action(3) :: action(4) :: action(5) :: action(6) :: action(7) :: action(8) :: action(9)
#if REPLICA_COUNT <= 3
#define for_each_peer(action) for_each_bit(action) :: action(2)
#else
#define for_each_peer(action) for_each_view(action) :: action(5)
#endif

active [REPLICA_COUNT] proctype run_replica() {
end:
  do
  for_each_bit(prevote_value)
  for_each_ballot(adopt_lock)
  for_each_bit(decide_value)
  :: sign_first_timeout()
  for_each_bit(enter_next_view)
#if CRASH_MASK
  for_each_bit(crash_replica)
#endif
#if ROLLBACK_MASK
  for_each_view(roll_back_disk)
#endif
  :: wipe_disk()
  for_each_peer(receive_reply)
  :: finish_query()
  for_each_peer(receive_lock_report)
  for_each_bit(pass_barrier)
  od
}

/*
 * Every run is finite. When no step is left, every replica has finished its query
 * and holds any decided candidate, and that candidate can be decrypted.
 */
active proctype check_completion() {
  timeout;
  d_step {
    completion = (!is_decided[0] || shares[0] == ALL_GROUPS) && (!is_decided[1] || shares[1] == ALL_GROUPS);
    for (scan_index : 0 .. REPLICA_COUNT - 1) {
      completion = completion && replicas[scan_index].phase != QUERYING &&
        (get_view(replicas[scan_index].lock) == DECISION_VIEW) == (is_decided[0] || is_decided[1])
    }
    check_property(COMPLETION, completion, completion)
  }
}
