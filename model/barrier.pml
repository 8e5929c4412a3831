/*
 * Named rounds, the start-up barrier and leases, as internal/protocol/admission,
 * internal/member/public/barrier.go and internal/member/private/writer/lease.go implement them.
 * Run model/check. docs/protocol.md lists the properties and the abstractions.
 *
 * A member has one entry. There is no clock: a process may send for any round that its rules allow,
 * and any later round may get the next block, named or not, with or without the attempts made for it.
 * Of the named rounds of a header, only the last one matters.
 */

#ifndef LAST_ROUND
#define LAST_ROUND 7
#endif
#ifndef RESTART_COUNT
#define RESTART_COUNT 1
#endif
#ifndef HAS_RIVAL /* a second process with the same key runs throughout */
#define HAS_RIVAL 0
#endif
/* A header names rounds up to a distance between these. */
#define MIN_WINDOW 1
#define MAX_WINDOW 3

#define RETRY 1
#define ONCE 2
#define OVERLAP 4
#define PROGRESS 8
#ifndef PROPERTIES
#define PROPERTIES (RETRY | ONCE | OVERLAP)
#endif

#define NOBODY 0
#define OWN 1
#define RIVAL 2
#define UNKNOWN 255
#define maximum(a, b) ((a) > (b) -> (a) : (b))

bool retry = true, once = true, overlap = true, progress = true;

/* The chain. Element 0 stands for the blocks before the model begins. */
byte height, block_round[LAST_ROUND + 1], window_end[LAST_ROUND + 1], participant[LAST_ROUND + 1];
/* saved_height is that of the first block with the entry, or 0. */
byte saved_height;

/* Bit r is set if any process has made an attempt for round r. Servers may keep it for ever. */
short attempt_rounds;

/* The running process. It forgets all of this at a restart, and may come back with an old disk. */
byte tip, confirmed_height = UNKNOWN, barrier_round = UNKNOWN, pending_round, restart_count;
/* foreign_end is the end of the leases of the blocks up to tip that lack its share. */
byte foreign_end;

/* The rival's lease comes from a block with its share, and rival_round is its latest attempt. */
byte rival_tip, rival_lease_end, rival_round;

byte choice, distance;

inline select_value(variable, low, high) {
  variable = low;
  do
  :: variable < high -> variable++
  :: break
  od
}

inline certify_block() {
  select_value(choice, block_round[height] + 1, LAST_ROUND);
  select_value(distance, MIN_WINDOW, MAX_WINDOW);
  height++;
  block_round[height] = choice;
#ifdef BUG_DROP_NAMED_ROUNDS
  window_end[height] = choice + distance;
#else
  window_end[height] = maximum(window_end[height - 1], choice + distance);
#endif
  if
  :: participant[height] = OWN
  :: HAS_RIVAL -> participant[height] = RIVAL
  fi;
  if
  :: attempt_rounds >> choice & 1 ->
    once = !(PROPERTIES & ONCE) || saved_height == 0;
    assert(once);
    saved_height = height
  :: skip
  fi;
  printf("replica certifies round %d, which names rounds up to %d\n", choice, window_end[height])
}

inline compute_barrier() {
  /* The process may have skipped the confirmed header, and then takes any later one. */
  select_value(choice, confirmed_height, tip);
#ifdef BUG_BARRIER_COUNTS_DURATIONS
  barrier_round = block_round[choice] + MIN_WINDOW
#else
  barrier_round = window_end[choice]
#endif
}

inline make_attempt() {
#ifdef BUG_ATTEMPT_IN_FALLBACK_ROUND
  select_value(choice, block_round[tip] + 1, window_end[tip] + 1);
#else
  select_value(choice, block_round[tip] + 1, window_end[tip]);
#endif
  retry = !(PROPERTIES & RETRY) || saved_height == 0 && attempt_rounds >> (block_round[height] + 1) == 0;
  assert(retry);
  /* A violation of this property shows that the model reaches an attempt after a restart. */
  progress = !(PROPERTIES & PROGRESS) || restart_count == 0 || attempt_rounds == 0;
  assert(progress);
  attempt_rounds = attempt_rounds | 1 << choice;
  pending_round = choice
}

inline restart_process() {
  restart_count++;
  select_value(tip, 0, height);
  confirmed_height = UNKNOWN;
  barrier_round = UNKNOWN;
  pending_round = 0;
  foreign_end = 0
}

inline follow_block() {
  tip++;
  if
#ifdef BUG_LEASE_COUNTS_DURATIONS
  :: participant[tip] == RIVAL -> foreign_end = block_round[tip] + MIN_WINDOW
#else
  :: participant[tip] == RIVAL -> foreign_end = window_end[tip]
#endif
  :: else
  fi
}

inline follow_block_as_rival() {
  rival_tip++;
  if
#ifndef BUG_LEASE_WITHOUT_SHARE
  :: participant[rival_tip] != RIVAL
#endif
  :: else -> rival_lease_end = window_end[rival_tip]
  fi
}

#define has_passed_barrier (barrier_round != UNKNOWN && block_round[tip] >= barrier_round)

active proctype environment() {
  window_end[0] = 1;
end:
  do
  :: atomic {
    if
    :: block_round[height] < LAST_ROUND -> certify_block()
    :: tip < height -> follow_block()
#ifdef BUG_STALE_CONFIRMATION
    :: confirmed_height == UNKNOWN -> select_value(confirmed_height, 0, height)
#else
    /* An honest group confirms no height below the chain's at the start. */
    :: confirmed_height == UNKNOWN -> confirmed_height = height
#endif
    :: barrier_round == UNKNOWN && confirmed_height <= tip -> compute_barrier()
    :: !HAS_RIVAL && has_passed_barrier && pending_round <= block_round[tip] && (saved_height == 0 || saved_height > tip) -> make_attempt()
    :: !HAS_RIVAL && restart_count < RESTART_COUNT -> restart_process()
    :: HAS_RIVAL && rival_tip < height -> follow_block_as_rival()
    :: HAS_RIVAL && rival_round < rival_lease_end -> rival_round++
    /* A cancellation is confirmed only at a current tip. */
    :: HAS_RIVAL && has_passed_barrier && tip == height && foreign_end <= block_round[tip] ->
      overlap = !(PROPERTIES & OVERLAP) || rival_round <= block_round[height];
      assert(overlap)
    fi;
    choice = 0;
    distance = 0
  }
  od
}
