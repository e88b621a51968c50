/* The election of coordinator_failover.pml with restarts, exclusions, and one voter whose disk is emptied or
 * restored to any earlier state: src/server/failover/voter.cc and election.cc.
 *
 * A request may be lost, or delayed until its sender's next one. The mirror is one bit for each coordinator. A lost
 * disk leaves that bit alone: coordinator_disks.pml covers a coordinator's own loss.
 */
#ifndef LAST_TERM
#define LAST_TERM 2
#endif
#define MAX_CHANGE_COUNT 4 /* of records within terms, in all */
#define NONE 3

/* An ElectionRecord. Its low six bits are the VoterExclusion. */
#define RECORD(term, number, holder, is_current, exclusion) \
  ((term) << 11 | (number) << 8 | (holder) << 7 | (is_current) << 6 | (exclusion))
#define TERM(record) ((record) >> 11)
#define NUMBER(record) ((record) >> 8 & 7)
#define HOLDER(record) ((record) >> 7 & 1)
#define IS_CURRENT(record) ((record) >> 6 & 1)
#define EXCLUSION(record) ((record) & 63)
#define ENDING 4
#define EXCLUDED(record) ((record) & 3)
#define MAX(left, right) ((left) > (right) -> (left) : (right))

#ifdef EXCLUDED_VOTER_COUNTS
#define COUNTS(voter, record) true
#else
#define COUNTS(voter, record) (EXCLUDED(record) != (voter))
#endif
#define IS_ELIGIBLE(record) (HOLDER(record) == node || (IS_CURRENT(record) && COUNTS(node, record)))
#define HAS_EXCLUDED_THIRD(voter) (EXCLUDED(records[voter]) == 3 - node - peer && !(records[voter] & ENDING) && \
  promised_terms[voter] == TERM(records[voter]))
#if defined(ANY_PEER_SUFFICES)
#define SUFFICES true
#elif defined(EXCLUSION_AT_PEER_SUFFICES)
#define SUFFICES HAS_EXCLUDED_THIRD(peer)
#else
#define SUFFICES (HAS_EXCLUDED_THIRD(node) && HAS_EXCLUDED_THIRD(peer) && \
  TERM(records[node]) == TERM(records[peer]) && EXCLUSION(records[node]) == EXCLUSION(records[peer]))
#endif

mtype = { passive, candidate, writing, serving };
mtype phases[3] = passive; /* the witness, voter 2, stays passive */
short requests[3];         /* a candidate's term, or a holder's record */
short own_records[3];      /* a candidate's, as of its promise */
byte promised_terms[3];
short records[3] = NONE;
byte unreliable_voter; /* the one that loses its disk */
/* A backup counts for more than an empty disk only if it has an exclusion, so no other is made. */
short backup_record = NONE;
bool has_lost_disk;
byte change_count;
bool has_all_updates[2] = true;
bool is_update_kept = true; /* the invariant */

inline accept_record(voter) {
  promised_terms[voter] = TERM(requests[node]);
  records[voter] = MAX(records[voter], requests[node])
}

inline end_term() { phases[node] = passive; requests[node] = 0; own_records[node] = 0 }

inline start_write(record) {
  requests[node] = record;
  if
  :: TERM(requests[node]) >= promised_terms[node] -> accept_record(node); phases[node] = writing
  :: else -> end_term()
  fi
}

inline change_record(is_current, exclusion) {
  change_count++;
  start_write(RECORD(TERM(requests[node]), NUMBER(requests[node]) + 1, node, is_current, exclusion))
}

inline read_peer(voter) {
#ifndef NO_CATCH_UP
  promised_terms[node] = MAX(promised_terms[node], promised_terms[voter]);
  records[node] = MAX(records[node], records[voter]);
#endif
  skip
}

/* One step, since the voter grants nothing between its start and its catching up. */
inline restart_voter() {
  end_term();
  if
  :: SUFFICES ->
#ifdef CHECK_REACHABILITY
    /* After a takeover, the new holder restarts without the old one. */
    is_goal_unreached = !(node == 1 && peer == 2 && !has_all_updates[0]);
    assert(is_goal_unreached);
#endif
    read_peer(peer)
  :: read_peer(peer); read_peer(3 - node - peer)
  fi
}

#define CAN_CHANGE (phases[node] == serving && change_count < MAX_CHANGE_COUNT)
#define OWN requests[node]

init {
  byte node, peer;
  short latest;
  bool is_goal_unreached = true;
  select(unreliable_voter : 0 .. 2);
  do
  :: atomic {
      select(node : 0 .. 2);
      if :: peer = (node + 1) % 3 :: peer = (node + 2) % 3 fi;
      if
      :: node < 2 && MAX(promised_terms[node], promised_terms[peer]) < LAST_TERM ->
        promised_terms[node] = MAX(promised_terms[node], promised_terms[peer]) + 1;
        phases[node] = candidate;
        OWN = RECORD(promised_terms[node], 0, node, 0, 0);
        own_records[node] = records[node]
      :: phases[node] == candidate && TERM(OWN) > promised_terms[peer] ->
        promised_terms[peer] = TERM(OWN);
        latest = MAX(own_records[node], records[peer]);
        if
        :: COUNTS(peer, own_records[node]) && IS_ELIGIBLE(latest) ->
          own_records[node] = 0;
          start_write(OWN | IS_CURRENT(latest) << 6 | EXCLUDED(latest))
        :: skip
        fi
      :: (phases[node] == writing || phases[node] == serving) && TERM(OWN) >= promised_terms[peer] ->
        accept_record(peer);
        if :: COUNTS(peer, OWN) -> phases[node] = serving :: skip fi
      :: phases[node] == serving && !IS_CURRENT(OWN) -> /* it acknowledges an update that the other lacks */
        is_update_kept = has_all_updates[node];
        assert(is_update_kept);
        has_all_updates[1 - node] = false
      :: CAN_CHANGE && !IS_CURRENT(OWN) && phases[1 - node] != serving ->
        has_all_updates[1 - node] = has_all_updates[node];
        change_record(1, EXCLUSION(OWN))
      :: CAN_CHANGE && IS_CURRENT(OWN) -> change_record(0, EXCLUSION(OWN))
      :: CAN_CHANGE && EXCLUDED(OWN) == NONE -> change_record(IS_CURRENT(OWN), (NUMBER(OWN) + 1) << 3 | peer)
#ifdef EXCLUSION_ENDS_AT_ONCE
      :: CAN_CHANGE && EXCLUDED(OWN) != NONE -> change_record(IS_CURRENT(OWN), NONE)
#else
      :: CAN_CHANGE && EXCLUDED(OWN) != NONE ->
        change_record(IS_CURRENT(OWN), (OWN & ENDING -> NONE : EXCLUSION(OWN) | ENDING))
#endif
      :: node == unreliable_voter && !has_lost_disk && HAS_EXCLUDED_THIRD(node) -> backup_record = records[node]
      :: node == unreliable_voter && !has_lost_disk ->
        promised_terms[node] = TERM(backup_record); records[node] = backup_record;
        has_lost_disk = true; unreliable_voter = 0; backup_record = 0;
        restart_voter()
      :: restart_voter()
      fi;
      node = 0; peer = 0; latest = 0 /* merges equivalent states */
    }
  od
}
