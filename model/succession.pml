/*
 * The succession of a lost group, as ceremony.Succession implements it. Run model/check.
 *
 * Block H is certified. The lost group signs anything at any time, so it may also return.
 * Groups 0 and 1 survive, with three replicas each. X is the ordinary block at H+1, and Y that at H+2.
 * One succession follows H and so replaces X. The other keeps X as its last block, and replaces Y.
 * Replicas go on with ordinary blocks whenever they run, also between the steps of the operators.
 *
 * retention:  no succession is certified whose height has a certified ordinary block.
 * validity:   a succession keeps X only if a replica of group 0, which is honest, has built it.
 * consent:    rounds follow a succession only if more than half of the members have accepted it.
 * completion: if the lost group stays away, the operators can certify some succession from every state.
 */

#ifndef IS_GROUP_1_DISHONEST /* its replicas sign every succession and every block */
#define IS_GROUP_1_DISHONEST 0
#endif

#ifndef HAS_MEMBERS /* members accept a succession, and replicas sign no ordinary block */
#define HAS_MEMBERS 0
#endif

#define RETENTION 1
#define VALIDITY 2
#define CONSENT 4
#define COMPLETION 8
#ifndef PROPERTIES
#define PROPERTIES (RETENTION | VALIDITY | CONSENT | COMPLETION)
#endif

#define REPLICA_COUNT 6
#define GROUP_1 56
#define MEMBER_COUNT 3
#define REPLACES_X 0
#define KEEPS_X 1

/* Sets of replicas. Bits 0 to 2 are group 0. */
byte built_x, built_y, has_certified_x, fenced;
byte signers[2];
byte accepting_members;
bool is_x_certified, is_y_certified, has_rounds;
bool retention, validity, consent, completion;

#define get_bit(index) (1 << (index))
#define select_group(set, group) (((set) >> (3 * (group))) & 7)
#define is_majority(bits) ((bits) == 3 || (bits) >= 5)
#define has_both_majorities(set) (is_majority(select_group(set, 0)) && is_majority(select_group(set, 1)))
#define is_dishonest(index) (IS_GROUP_1_DISHONEST && (index) >= 3)
#define has(set, index) (((set) & get_bit(index)) != 0)

#ifdef BUG_NO_FENCE
#define may_vote(index) true
#else
#define may_vote(index) (!has(fenced, index) || is_dishonest(index))
#endif

/* A replica that has signed a block gives it up only if the other group shows that it was never certified. */
#if defined(BUG_IGNORES_SIGNED_BLOCK)
#define may_give_up(built, kind, index) true
#elif defined(BUG_NEVER_GIVES_UP)
#define may_give_up(built, kind, index) (!has(built, index))
#else
#define may_give_up(built, kind, index) (!has(built, index) || is_majority(select_group(signers[kind], 1 - (index) / 3)))
#endif

/* A replica signs a block that it has not built only after one of its own group. */
#ifdef BUG_TRUSTS_OTHER_GROUP
#define may_keep_x(index) (has(built_x, index) || signers[KEEPS_X] != 0)
#else
#define may_keep_x(index) (has(built_x, index) || select_group(signers[KEEPS_X], (index) / 3) != 0)
#endif

/* A replica may sign a corrected succession, but no block at the height of one that it has signed. */
#ifdef BUG_SIGNS_BLOCK_AFTER_SUCCESSION
#define may_sign_x(index) true
#else
#define may_sign_x(index) (!has(signers[REPLACES_X], index))
#endif

#define may_sign_replacement(index) (is_dishonest(index) || !has(has_certified_x, index) && may_give_up(built_x | signers[KEEPS_X], REPLACES_X, index))
#define may_sign_keeping(index) (is_dishonest(index) || (may_keep_x(index) && may_sign_x(index) || has(has_certified_x, index)) && may_give_up(built_y, KEEPS_X, index))

inline run_replica(index) {
  if
  :: !HAS_MEMBERS && may_vote(index) -> built_x = built_x | get_bit(index)
  :: is_x_certified -> has_certified_x = has_certified_x | get_bit(index)
  :: may_vote(index) && (has(has_certified_x, index) || is_dishonest(index)) -> built_y = built_y | get_bit(index)
  :: may_sign_replacement(index) -> signers[REPLACES_X] = signers[REPLACES_X] | get_bit(index); fenced = fenced | get_bit(index)
  :: may_sign_keeping(index) -> signers[KEEPS_X] = signers[KEEPS_X] | get_bit(index); fenced = fenced | get_bit(index)
  :: true
  fi
}

/* The operators try each replica in turn, until no further one signs. */
inline follow_procedure() {
  for (pass : 1 .. 3) {
    for (index : 0 .. REPLICA_COUNT - 1) {
      if :: may_sign_replacement(index) -> signers[REPLACES_X] = signers[REPLACES_X] | get_bit(index) :: else fi;
      if :: may_sign_keeping(index) -> signers[KEEPS_X] = signers[KEEPS_X] | get_bit(index) :: else fi
    }
  }
}

active proctype environment() {
  byte index, pass;
  /* Signatures only add up, so a dishonest group does most harm with all of them. */
  if :: IS_GROUP_1_DISHONEST -> built_x = GROUP_1; built_y = GROUP_1; signers[0] = GROUP_1; signers[1] = GROUP_1; has_certified_x = GROUP_1; fenced = GROUP_1 :: else fi;
  do
  :: atomic {
       if
       :: select(index : 0 .. REPLICA_COUNT - 1); run_replica(index); index = 0
       /* A replica that signs the succession that keeps X signs X too. */
       :: has_both_majorities(built_x | signers[KEEPS_X]) -> is_x_certified = true
       :: has_both_majorities(built_y) -> is_y_certified = true
       :: HAS_MEMBERS && accepting_members < MEMBER_COUNT -> accepting_members++
#ifdef BUG_NO_SETTING
       :: has_both_majorities(signers[REPLACES_X]) -> has_rounds = true
#endif
       :: (has_both_majorities(signers[REPLACES_X]) || has_both_majorities(signers[KEEPS_X])) && 2 * accepting_members > MEMBER_COUNT -> has_rounds = true
       fi;
       retention = !(PROPERTIES & RETENTION) ||
         !(is_x_certified && has_both_majorities(signers[REPLACES_X])) && !(is_y_certified && has_both_majorities(signers[KEEPS_X]));
       validity = !(PROPERTIES & VALIDITY) || !has_both_majorities(signers[KEEPS_X]) || select_group(built_x, 0) != 0;
       consent = !(PROPERTIES & CONSENT) || !has_rounds || 2 * accepting_members > MEMBER_COUNT;
       assert(retention);
       assert(validity);
       assert(consent)
     }
  /* With Y signed in both groups, this is the same case one height later. */
  :: (PROPERTIES & COMPLETION) && built_y == 0 -> d_step {
       follow_procedure();
       completion = has_both_majorities(signers[REPLACES_X]) || has_both_majorities(signers[KEEPS_X]);
       assert(completion)
     };
     break
  od
}
