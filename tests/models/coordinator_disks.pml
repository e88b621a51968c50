/* The two coordinators of voter_recovery.pml, one of whose disks is emptied or restored to any earlier state:
 * src/server/failover/disk_state.cc, mirror_sender.cc and src/server/node/voting_node.cc.
 *
 * The voters are one reliable record here, since the other two models check that. A coordinator may crash within a
 * write, and may fail to start its services. The invariant: none serves while the other's disk has an
 * acknowledged write that its own lacks.
 */
#define LAST_TERM 3
#define WRITE_COUNT 2
#define MAX_EXCLUSION_COUNT 2
#define PEER (1 - node)
#define IS_HOLDING (has_term && holder == node)
#ifdef COPY_TO_EXCLUDED_VOTER
#define CAN_COPY (last_version % 8 < 3)
#else
#define CAN_COPY (last_version % 8 < 3 && exclusion == 0)
#endif
#define IS_ELIGIBLE(index) (holder == (index) || (is_mirror_current && exclusion == 0))

typedef Disk {
  byte writes;    /* one bit for each */
  byte version;   /* a StateVersion: 8 * term + write_number */
  bool is_outdated;
  byte exclusion; /* in the voter's record */
}
Disk disks[2], backup;
byte unreliable_node;
bool has_backup, has_lost_disk;

/* The record. `exclusion` identifies that of the other coordinator; 0: none. */
byte term, holder, exclusion, exclusion_count;
bool is_mirror_current;

bool is_running[2], has_term, is_serving, has_session;
byte write_count, last_version, acknowledged_writes;
bool is_update_kept = true; /* the invariant */

inline copy_disk(target, source) {
  target.writes = source.writes; target.version = source.version;
  target.is_outdated = source.is_outdated; target.exclusion = source.exclusion
}

inline end_term() { has_term = false; is_serving = false; has_session = false; last_version = 0 }

inline crash() {
  is_running[node] = false; has_session = false;
  if :: IS_HOLDING -> end_term() :: else fi;
#ifdef VOLATILE_OUTDATED_FLAG
  disks[node].is_outdated = false
#endif
}

inline compare_with_peer() {
#ifndef NO_VERSION_CHECK
  disks[node].is_outdated = disks[PEER].version > disks[node].version;
#endif
  skip
}

inline store_version(index) { disks[index].version = last_version; disks[index].is_outdated = false }

init {
  byte node;
  bool is_goal_unreached = true;
  select(unreliable_node : 0 .. 1);
  do
  :: atomic {
      select(node : 0 .. 1);
      if
      :: is_running[node] -> crash()
      :: node == unreliable_node && !has_backup && !has_lost_disk -> copy_disk(backup, disks[node]); has_backup = true
      :: node == unreliable_node && !is_running[node] && !has_lost_disk ->
        copy_disk(disks[node], backup); has_lost_disk = true;
        backup.writes = 0; backup.version = 0; backup.is_outdated = false; backup.exclusion = 0; has_backup = false
      /* A start reads the other coordinator, unless this disk has its exclusion. */
      :: !is_running[node] -> compare_with_peer(); disks[node].exclusion = exclusion; is_running[node] = true
      :: !is_running[node] && holder == node && exclusion != 0 && disks[node].exclusion == exclusion ->
        is_running[node] = true
      :: is_running[node] && !(IS_HOLDING && is_serving) -> compare_with_peer()
      :: is_running[node] && !has_term && term < LAST_TERM && IS_ELIGIBLE(node) &&
         !(disks[node].is_outdated && IS_ELIGIBLE(PEER)) ->
        term++; holder = node; has_term = true; last_version = 8 * term
      :: IS_HOLDING && !is_running[PEER] && exclusion == 0 && exclusion_count < MAX_EXCLUSION_COUNT ->
        exclusion_count++; exclusion = exclusion_count; disks[node].exclusion = exclusion
      :: IS_HOLDING && is_running[PEER] && exclusion != 0 -> exclusion = 0; disks[node].exclusion = 0
      :: IS_HOLDING && !disks[node].is_outdated && !is_serving ->
        is_serving = true;
        is_update_kept = (acknowledged_writes & disks[PEER].writes & ~disks[node].writes) == 0;
        assert(is_update_kept);
#ifdef CHECK_REACHABILITY
        /* The holder of a term with a stale mirror has lost its disk, and the other coordinator serves. */
        is_goal_unreached = !(has_lost_disk && node != unreliable_node && disks[PEER].version == 0 &&
                              disks[node].writes != 0 && disks[node].writes != acknowledged_writes);
        assert(is_goal_unreached)
#endif
      /* The initial copy, also of a coordinator that has failed to start. */
      :: IS_HOLDING && !disks[node].is_outdated && is_running[PEER] && !has_session && CAN_COPY ->
        is_update_kept = (acknowledged_writes & disks[PEER].writes & ~disks[node].writes) == 0;
        assert(is_update_kept);
        is_mirror_current = false; last_version++;
        disks[PEER].writes = disks[node].writes; store_version(PEER);
        if :: crash() :: store_version(node); is_mirror_current = true; has_session = true fi
      :: IS_HOLDING && is_serving && write_count < WRITE_COUNT ->
        disks[node].writes = disks[node].writes | 1 << write_count; write_count++; last_version++;
        if
        :: has_session -> disks[PEER].writes = disks[node].writes; store_version(PEER)
        :: has_session = false
        fi;
        if :: skip :: has_session = false fi; /* the response may be lost */
        if
        :: crash()
        :: is_mirror_current = has_session;
          if
          :: crash()
#ifdef UNVERSIONED_WRITE_WITHOUT_MIRROR
          :: !has_session -> acknowledged_writes = acknowledged_writes | 1 << (write_count - 1)
#endif
          :: store_version(node); acknowledged_writes = acknowledged_writes | 1 << (write_count - 1)
          fi
        fi
      /* The handover. */
      :: IS_HOLDING && !is_serving && is_running[PEER] && disks[PEER].version >= disks[node].version &&
         disks[PEER].version != 0 ->
        is_mirror_current = true
      :: IS_HOLDING && IS_ELIGIBLE(PEER) -> end_term()
      :: IS_HOLDING && is_serving -> is_serving = false /* a failed restart of the services */
      fi;
      node = 0 /* merges equivalent states */
    }
  od
}
