/*
 * Session keys, as attempt.KeyStore and package combine implement them. Run model/check.
 *
 * One group is honest, and two of its replicas can be aggregators at once. The other two groups
 * control the network, the members' choice of keys, and which candidates are decided. Only one
 * round number is modelled, because the keys of different numbers are unrelated.
 *
 * A member chooses among the keys that workers have sent it, by hints that the attacker can outvote. It
 * may therefore get any key that was ever announced, or one whose secret the attacker knows. Its choice
 * can change between its writer's offer and the take, and its worker may follow either aggregator.
 *
 * A table holds honest attempts under one key of the honest group. Once the honest sum is revealed,
 * the attacker knows their points. It can put related points into any table to which it has not yet
 * committed. The shares of a decided table then open those attempts, if the keys are equal.
 *
 * secrecy:    no attempt of a table is opened unless that table is decided.
 * decryption: the honest replicas can derive the key of every decided table.
 */

#ifndef HAS_RESTART /* a replica restarts with any earlier state of its disk */
#define HAS_RESTART 0
#endif
#ifndef HAS_CLOCK_STEP /* a round that has expired comes again */
#define HAS_CLOCK_STEP 0
#endif
#ifndef HAS_NEW_DURATION /* a change of configuration reopens the round number */
#define HAS_NEW_DURATION 0
#endif

#define SECRECY 1
#define DECRYPTION 2
#ifndef PROPERTIES
#define PROPERTIES (SECRECY | DECRYPTION)
#endif

#define REPLICA_COUNT 2
#define TABLE_COUNT 2
#define MAX_KEY_COUNT 4
#define NO_KEY 0
#define FORGED_KEY 255

/* The states of a table, in order. */
#define UNUSED 0
#define ACCEPTED 1
#define COMMITTED 2
#define REVEALED 3
#define DECIDED 4

#ifdef BUG_NO_CONFIGURATION
#define derive_key(nonce) (1 + (nonce))
#else
#define derive_key(nonce) (1 + (nonce) + 16 * configuration)
#endif

typedef Table {
  byte state;
  byte aggregator;
  bool is_in_memory;  /* its aggregator still has the session */
  bool is_committed;  /* the dishonest groups can no longer change it */
  byte key;           /* the aggregator's, which the candidate names */
  byte attempt_key;   /* the one under which an honest member encrypted, or NO_KEY without its attempt */
  bool has_related;   /* it has points related to those of the other table */
  bool has_own_related;
  bool has_bad_nonce; /* the nonce in its candidate does not give key */
};

Table tables[TABLE_COUNT];
byte stored_key[REPLICA_COUNT];
/* is_round_open is false once a replica has used the round in this configuration. */
bool is_round_open[REPLICA_COUNT] = true;
byte announced_keys[MAX_KEY_COUNT];
byte key_count;
byte disk_counter[REPLICA_COUNT];
/* These are those of the writer's offer, the member's late part and the worker's list. */
byte offer_key, named_key, list_key;
bit configuration;
bool secrecy = true, decryption = true;

inline create_key(replica) {
#if defined(BUG_NO_NONCE)
  stored_key[replica] = derive_key(0);
#elif defined(BUG_NONCE_FROM_ROUND)
  stored_key[replica] = derive_key(replica);
#elif defined(BUG_NONCE_ON_DISK)
  stored_key[replica] = derive_key(REPLICA_COUNT * disk_counter[replica] + replica);
  disk_counter[replica]++;
#else
  stored_key[replica] = derive_key(key_count);
#endif
  announced_keys[key_count] = stored_key[replica];
  key_count++
}

inline choose_key(chosen) {
  if
  :: chosen = FORGED_KEY
  :: announced_keys[0] != NO_KEY -> chosen = announced_keys[0]
  :: announced_keys[1] != NO_KEY -> chosen = announced_keys[1]
  :: announced_keys[2] != NO_KEY -> chosen = announced_keys[2]
  :: announced_keys[3] != NO_KEY -> chosen = announced_keys[3]
  fi
}

/* An attempt passes three comparisons on its way into a table. A bug omits one. */
#ifdef BUG_STALE_OFFER
#define is_taken true
#else
#define is_taken (offer_key == named_key)
#endif
#ifdef BUG_ANY_MEMBER_KEY
#define is_listed true
#else
#define is_listed (named_key == list_key)
#endif
#ifdef BUG_ANY_LIST_KEY
#define is_counted(replica) true
#else
#define is_counted(replica) (list_key == stored_key[replica])
#endif

/* An aggregator has a session for each committee, and all of them name its stored key. */
inline accept_input(replica, index) {
  tables[index].state = ACCEPTED;
  tables[index].aggregator = replica;
  tables[index].is_in_memory = true;
  tables[index].key = stored_key[replica];
  choose_key(offer_key);
  choose_key(named_key);
  choose_key(list_key);
  tables[index].attempt_key = (is_taken && is_listed && is_counted(replica) -> offer_key : NO_KEY);
  offer_key = NO_KEY;
  named_key = NO_KEY;
  list_key = NO_KEY;
#ifndef BUG_NO_RETIREMENT
  stored_key[replica] = NO_KEY;
#endif
  is_round_open[replica] = false
}

inline restart(replica) {
  stored_key[replica] = NO_KEY;
  is_round_open[replica] = true;
  tables[0].is_in_memory = tables[0].is_in_memory && tables[0].aggregator != replica;
  tables[1].is_in_memory = tables[1].is_in_memory && tables[1].aggregator != replica;
  if
  :: disk_counter[replica] = 0
  :: skip
  fi
}

#ifdef BUG_EARLY_REVEAL
#define can_reveal(index) true
#else
#define can_reveal(index) tables[index].is_committed
#endif
#ifdef BUG_UNCHECKED_NONCE
#define gets_honest_votes(index) true
#else
#define gets_honest_votes(index) !tables[index].has_bad_nonce
#endif

/* The attacker can drop an attempt from a table that it has seen, and keep only a related one. */
#define opens_undecided(index) \
  (tables[index].state == DECIDED && (tables[index].has_own_related && tables[index].attempt_key != NO_KEY || tables[index].has_related && \
   tables[1 - (index)].state != DECIDED && tables[1 - (index)].attempt_key == tables[index].key))

active [REPLICA_COUNT] proctype replica() {
end:
  do
  :: atomic { is_round_open[_pid] && stored_key[_pid] == NO_KEY && key_count < MAX_KEY_COUNT -> create_key(_pid) }
  :: atomic { stored_key[_pid] != NO_KEY && tables[0].state == UNUSED -> accept_input(_pid, 0) }
  :: atomic { stored_key[_pid] != NO_KEY && tables[0].state != UNUSED && tables[1].state == UNUSED -> accept_input(_pid, 1) }
  :: atomic { HAS_RESTART && key_count > 0 -> restart(_pid) }
  :: atomic { HAS_CLOCK_STEP && key_count > 0 -> stored_key[_pid] = NO_KEY; is_round_open[_pid] = true }
  od
}

#define INDEX (_pid - REPLICA_COUNT)
#define THIS tables[INDEX]

active [TABLE_COUNT] proctype table() {
end:
  do
  :: atomic { THIS.state == ACCEPTED && THIS.is_in_memory -> THIS.state = COMMITTED }
  :: atomic {
       THIS.state != UNUSED && !THIS.is_committed ->
       THIS.is_committed = true;
       THIS.has_related = tables[1 - INDEX].state >= REVEALED;
       THIS.has_own_related = THIS.state >= REVEALED
     }
  :: atomic {
       THIS.state == COMMITTED && THIS.is_in_memory && can_reveal(INDEX) ->
       THIS.state = REVEALED;
       secrecy = THIS.attempt_key != FORGED_KEY || !(PROPERTIES & SECRECY);
       assert(secrecy);
       /* The replica that signs may have another group secret than its peers. */
       if
       :: THIS.has_bad_nonce = true
       :: skip
       fi
     }
  :: atomic {
       THIS.state == REVEALED && THIS.is_committed && gets_honest_votes(INDEX) ->
       THIS.state = DECIDED;
       secrecy = !opens_undecided(INDEX) || !(PROPERTIES & SECRECY);
       decryption = !THIS.has_bad_nonce || !(PROPERTIES & DECRYPTION);
       assert(secrecy);
       assert(decryption)
     }
  od
}

active proctype operators() {
end:
  atomic {
    HAS_NEW_DURATION ->
    configuration = 1;
    stored_key[0] = NO_KEY;
    stored_key[1] = NO_KEY;
    is_round_open[0] = true;
    is_round_open[1] = true
  }
}
