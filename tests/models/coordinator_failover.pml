/* The standby coordinator of one organization: src/server/failover/, journal/failover_design.md.
 *
 * Voters 0 and 1 are the coordinators, and voter 2 is the witness. Each term is a process that is elected, may
 * copy its state to the other coordinator, and writes one update, such as a log entry or an output's shares.
 * There is no clock: a lease may expire at any time, and its holder may never notice. Crashes, pauses and lost
 * messages are as in log_replacement.pml. No disk is lost: see coordinator_disks.pml.
 */
#define LAST_TERM 3
#define BIT(index) (1 << (index))
#define IS_MAJORITY(nodes) (nodes == 3 || nodes >= 5)

/* An ElectionRecord. Sequence numbers 0 and 2 declare the mirror current, and 1 and 3 withdraw that. A term starts
 * with 0 if the previous record declared it current, and else with 1. */
#define RECORD(sequence_number) (8 * term + 2 * sequence_number + node)
#ifdef NO_ELIGIBILITY_CHECK
#define IS_ELIGIBLE(record) true
#else
#define IS_ELIGIBLE(record) (record % 2 == node || (record != 0 && record / 2 % 2 == 0))
#endif
#ifdef NO_TERM_CHECK
#define CAN_ACCEPT(voter) true
#else
#define CAN_ACCEPT(voter) (term >= promised_terms[voter])
#endif
#define HAS_SESSION (sessions[1 - node] == term)
#define IS_RUNNING (running_terms[node] == term)

byte promised_terms[3], records[3];
byte updates[2];       /* on each coordinator's disk: one bit for each term */
byte sessions[2];      /* the term whose writes the coordinator mirrors */
byte running_terms[2]; /* 0 while the coordinator is passive */
byte acknowledged_updates;
bool is_update_kept = true; /* the invariant */

#define PROMISE(voter) \
  d_step { \
    !(votes & BIT(voter)) && !IS_MAJORITY(votes) && (voter == node || votes != 0) && \
    term > promised_terms[voter] -> \
    promised_terms[voter] = term; votes = votes | BIT(voter); \
    latest = (records[voter] > latest -> records[voter] : latest) \
  }
#define ACCEPT(voter, record) \
  d_step { \
    !(votes & BIT(voter)) && CAN_ACCEPT(voter) -> \
    promised_terms[voter] = term; votes = votes | BIT(voter); \
    records[voter] = (record > records[voter] -> record : records[voter]) \
  }

inline write_record(sequence_number) {
  do
  :: ACCEPT(0, RECORD(sequence_number)) :: ACCEPT(1, RECORD(sequence_number))
  :: ACCEPT(2, RECORD(sequence_number))
  :: atomic { IS_MAJORITY(votes) -> votes = 0; break }
  od
}

/* Whenever a coordinator serves, or another acknowledges an update, it has all acknowledged updates. */
byte serving_term, serving_node;
inline check_updates() {
  is_update_kept = (acknowledged_updates & ~updates[serving_node]) == 0;
  assert(is_update_kept)
}

proctype run_term(byte term; byte node) {
  byte votes, latest;
  bool is_mirror_current;
  do
  :: PROMISE(0) :: PROMISE(1) :: PROMISE(2)
  :: atomic {
      IS_MAJORITY(votes) && IS_ELIGIBLE(latest) && term > running_terms[node] ->
      is_mirror_current = latest != 0 && latest / 2 % 2 == 0;
      votes = 0; latest = 0; running_terms[node] = term; sessions[node] = 0; break
    }
  od;
  if :: is_mirror_current -> write_record(0) :: else -> write_record(1) fi;
  atomic {
    if
    :: term > serving_term -> serving_term = term; serving_node = node; check_updates()
    :: else
    fi
  }
  if
  :: skip
  :: write_record(1);
    atomic { /* The other coordinator stops its services before it opens a session. */
      IS_RUNNING && term >= promised_terms[1 - node] -> running_terms[1 - node] = 0; sessions[1 - node] = term
    }
    atomic { HAS_SESSION -> updates[1 - node] = 0 } /* a copy in progress is worthless */
    atomic { IS_RUNNING && HAS_SESSION -> updates[1 - node] = updates[node] }
    write_record(2);
    is_mirror_current = true
  fi;
  atomic { IS_RUNNING -> updates[node] = updates[node] | BIT(term) }
  if
  :: !is_mirror_current
  :: atomic { is_mirror_current && HAS_SESSION -> updates[1 - node] = updates[1 - node] | BIT(term) }
#ifdef ASYNCHRONOUS_REPLICATION
  :: is_mirror_current
#else
  :: is_mirror_current -> write_record(3)
#endif
  fi;
  atomic {
    acknowledged_updates = acknowledged_updates | BIT(term);
    check_updates();
#ifdef CHECK_REACHABILITY
    bool is_goal_unreached = !(acknowledged_updates == BIT(LAST_TERM + 1) - 2 && node == 1);
    assert(is_goal_unreached)
#endif
  }
}

init {
  byte term, node;
  atomic {
    for (term : 1 .. LAST_TERM) {
      select(node : 0 .. 1);
      run run_term(term, node)
    }
    node = 0
  }
}
