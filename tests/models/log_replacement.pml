/* The log's epochs, the replacement of one computing party, and a revocation during an outage.
 * The code is in src/log/, and the design in journal/failover_design.md.
 *
 * Organizations 0 to 2 are the computing parties, and 3 is the standby. Each epoch is a process, which may
 * run at any organization. One step delivers one request. Only safety is checked, so a crash or a lost message
 * is a step that is never scheduled, and a pause or a delayed message is one that is scheduled late.
 */
#ifdef WITH_REVOCATION
#define LAST_EPOCH 2
#define GOAL_ENTRY REVOCATION
#else
#define LAST_EPOCH 3
#define GOAL_ENTRY 1
#endif
#ifdef WITHOUT_STANDBY
#define IS_GOAL_EPOCH (epoch == LAST_EPOCH)
#else
#define IS_GOAL_EPOCH (excluded != STANDBY)
#endif
#define STANDBY 3
#define BIT(node) (1 << (node))
#define ALL_EXCEPT(node) (15 & ~BIT(node))

/* A log is an octal number, whose lowest digit is its last entry. Digits 1 to 3 are a batch of that epoch. */
#define REPLACEMENT 4 /* plus the index of the replaced party */
#define REVOCATION 7
#define LENGTH(log) ((log > 0) + (log > 7) + (log > 63) + (log > 511))
#define CONTAINS(log, entry) \
  ((log & 7) == entry || (log >> 3 & 7) == entry || (log >> 6 & 7) == entry || log >> 9 == entry)
#define IS_PREFIX(prefix, log) \
  (prefix == log || prefix == log >> 3 || prefix == log >> 6 || prefix == log >> 9 || prefix == 0)
#define NON_MEMBER(log) (CONTAINS(log, 4) -> 0 : (CONTAINS(log, 5) -> 1 : (CONTAINS(log, 6) -> 2 : STANDBY)))

#define DELIVER(node, condition, handle_request) \
  d_step { (pending & BIT(node)) && condition(node) -> handle_request(node); pending = pending & ~BIT(node) }
#define DELIVER_ANY(condition, handle_request) \
  if \
  :: DELIVER(0, condition, handle_request) :: DELIVER(1, condition, handle_request) \
  :: DELIVER(2, condition, handle_request) :: DELIVER(3, condition, handle_request) \
  fi

mtype = { PROMISING, WRITING, IDLE, READING_DEPOSITS };
typedef Disk { byte promised_epoch; byte synced_epoch; short entries; bool has_deposit }
Disk disks[4];
byte known_incarnations[LAST_EPOCH + 1]; /* by epoch: the nodes that have not restarted since their promise */
byte unreconciled_nodes;                 /* restarted, and without a complete append since */
short committed_log;
bool is_revocation_confirmed;
byte late_batches; /* by epoch: its batch was submitted after the revocation was confirmed */
/* The invariants. Spin prints the name of a violated one. */
bool is_log_linear = true, is_configuration_current = true, is_revocation_binding = true;

#define CAN_PROMISE(node) (phase == PROMISING && epoch > disks[node].promised_epoch)
#define CAN_READ(node) (phase == READING_DEPOSITS)
#define IS_ADDRESSED(node) (phase == WRITING && (known_incarnations[epoch] & BIT(node)))
#if defined(NO_EPOCH_CHECK)
#define CAN_WRITE(node) IS_ADDRESSED(node)
#elif defined(REFUSAL_INSTEAD_OF_READ)
#define CAN_WRITE(node) (IS_ADDRESSED(node) && epoch == disks[node].promised_epoch && \
                         (!disks[node].has_deposit || CONTAINS(log, REVOCATION)))
#else
#define CAN_WRITE(node) (IS_ADDRESSED(node) && epoch == disks[node].promised_epoch)
#endif
#ifdef NO_RESTART_LIMIT
#define MAX_UNRECONCILED 3
#else
#define MAX_UNRECONCILED 1
#endif
#ifdef LONGEST_LOG_WINS
#define RANK(node) LENGTH(disks[node].entries)
#else
#define RANK(node) (8 * disks[node].synced_epoch + LENGTH(disks[node].entries))
#endif

inline read_deposit(node) { has_deposit = has_deposit || disks[node].has_deposit }

inline promise_epoch(node) {
  disks[node].promised_epoch = epoch;
  known_incarnations[epoch] = known_incarnations[epoch] | BIT(node);
  unreconciled_count = unreconciled_count + (unreconciled_nodes >> node & 1);
#ifdef REFUSAL_INSTEAD_OF_READ
  read_deposit(node);
#endif
  if
  :: RANK(node) > best_rank -> best_rank = RANK(node); log = disks[node].entries
  :: else
  fi
}

inline write_log(node) {
  disks[node].entries = log; disks[node].synced_epoch = epoch;
  unreconciled_nodes = unreconciled_nodes & ~BIT(node)
}

inline append_deposit() {
  if
  :: has_deposit && !CONTAINS(log, REVOCATION) -> log = 8 * log + REVOCATION
  :: else
  fi;
  has_deposit = false
}

inline publish_certificate() {
  is_log_linear = IS_PREFIX(log, committed_log) || IS_PREFIX(committed_log, log);
  assert(is_log_linear);
  committed_log = (log > committed_log -> log : committed_log);
  is_configuration_current = !has_batch || excluded == NON_MEMBER(log);
  assert(is_configuration_current);
  prefix = log;
  do
  :: prefix > 0 ->
    is_revocation_binding = !(late_batches & BIT(prefix & 7)) || CONTAINS(prefix, REVOCATION);
    assert(is_revocation_binding);
    prefix = prefix >> 3
  :: else -> break
  od
}

/* Clears the variables of a finished epoch, which merges equivalent states. */
inline end_epoch() { log = 0; has_batch = false; known_incarnations[epoch] = 0 }

proctype run_epoch(byte epoch; byte excluded) {
  mtype phase = (epoch == 1 -> WRITING : PROMISING);
#ifdef SURVIVORS_DECIDE_ALONE
  byte quorum = ALL_EXCEPT(excluded) & ~BIT(STANDBY);
#else
  byte quorum = ALL_EXCEPT(excluded);
#endif
  byte pending = (epoch == 1 -> 0 : quorum), best_rank, unreconciled_count;
  short log, prefix;
  bool has_batch, has_deposit, is_standby_waiting, is_copy_only;
  do
  :: DELIVER_ANY(CAN_PROMISE, promise_epoch)
  :: DELIVER_ANY(CAN_WRITE, write_log)
  :: DELIVER_ANY(CAN_READ, read_deposit)
  :: d_step {
      pending == 0 && phase == PROMISING && unreconciled_count <= MAX_UNRECONCILED ->
      if /* An inherited replacement is rolled forward, whichever party this epoch excludes. */
      :: excluded != STANDBY && NON_MEMBER(log) == STANDBY -> log = 8 * log + REPLACEMENT + excluded
      :: else
      fi;
      append_deposit();
      best_rank = 0; unreconciled_count = 0; phase = WRITING; pending = quorum
    }
  :: d_step { /* The standby only copies the log, so that a restarted replica counts as reconciled. */
      pending == 0 && phase == PROMISING && unreconciled_count <= MAX_UNRECONCILED && excluded != STANDBY ->
      is_copy_only = true; best_rank = 0; unreconciled_count = 0; phase = WRITING; pending = quorum
    }
  :: atomic { pending == 0 && is_copy_only -> end_epoch(); break }
  :: d_step {
      pending == 0 && phase == READING_DEPOSITS ->
      append_deposit();
      log = 8 * log + epoch;
      has_batch = true; phase = WRITING; pending = quorum
    }
  :: atomic {
      pending == 0 && phase == WRITING && !is_copy_only ->
      publish_certificate();
      unreconciled_nodes = unreconciled_nodes & ~(is_standby_waiting << STANDBY);
      is_standby_waiting = false;
#ifdef CHECK_REACHABILITY
      bool is_goal_unreached = !(has_batch && IS_GOAL_EPOCH && CONTAINS(log, GOAL_ENTRY));
      assert(is_goal_unreached);
#endif
      if
#ifndef OLD_MEMBERS_CONTINUE
      :: excluded != NON_MEMBER(log) -> end_epoch(); break
#endif
      :: has_batch -> end_epoch(); break
      :: else -> phase = IDLE
      fi
    }
  :: d_step { /* A batch is submitted. */
      phase == IDLE ->
      late_batches = late_batches | is_revocation_confirmed << epoch;
      /* A restarted standby counts as reconciled once the first three parties have accepted a later append. */
      is_standby_waiting = excluded == STANDBY && (unreconciled_nodes & BIT(STANDBY));
      phase = READING_DEPOSITS;
#if defined(WITH_REVOCATION) && !defined(REFUSAL_INSTEAD_OF_READ) && !defined(NO_DEPOSIT_READ)
      pending = quorum
#endif
    }
  od
}

#define CAN_DEPOSIT(node) (pending % BIT(node) == 0) /* in index order, to bound the search */
inline store_deposit(node) { disks[node].has_deposit = true }

proctype revoke_approval(byte pending) {
#ifdef TWO_DEPOSITS
  pending = pending & ~BIT(STANDBY);
#elif defined(ONE_DEPOSIT)
  pending = pending & (pending - 1);
#endif
  do
  :: DELIVER_ANY(CAN_DEPOSIT, store_deposit)
  :: atomic { pending == 0 -> is_revocation_confirmed = true; break }
  od
}

inline copy_disk(source, target) {
  target.promised_epoch = source.promised_epoch; target.synced_epoch = source.synced_epoch;
  target.entries = source.entries; target.has_deposit = source.has_deposit
}

inline restart_node(disk) {
  copy_disk(disk, disks[node]);
  unreconciled_nodes = unreconciled_nodes | BIT(node);
  for (epoch : 1 .. LAST_EPOCH) { known_incarnations[epoch] = known_incarnations[epoch] & ~BIT(node) }
}

proctype erase_disk(byte node) {
  Disk empty_disk;
  byte epoch;
  d_step { restart_node(empty_disk); node = 0 }
}

/* Restarts one node with an empty disk, or with a backup from any earlier time. */
proctype restore_disk() {
  Disk backup, empty_disk;
  byte node, epoch;
  atomic {
    select(node : 2 .. 3); /* the three parties are symmetric */
    if
    :: copy_disk(disks[node], backup)
    :: skip
    fi
  }
  d_step {
    restart_node(backup);
    copy_disk(empty_disk, backup); node = 0 /* merges equivalent states */
  }
}

init {
  byte index, excluded;
  atomic {
    for (index : 0 .. 2) { disks[index].promised_epoch = 1; disks[index].synced_epoch = 1 }
    known_incarnations[1] = ALL_EXCEPT(STANDBY);
    run run_epoch(1, STANDBY);
#ifdef WITHOUT_STANDBY
    excluded = STANDBY;
#else
    select(excluded : 1 .. 3); /* parties 0 and 1 are symmetric */
#endif
    run run_epoch(2, excluded);
    index = (excluded == 1 -> 0 : 1); /* they still are, unless epoch 2 excludes one of them */
    select(excluded : index .. 3);
#if defined(WITHOUT_STANDBY)
    select(excluded : 0 .. 2);
    run revoke_approval(ALL_EXCEPT(excluded) & ~BIT(STANDBY));
#elif defined(WITH_REVOCATION)
    run revoke_approval(ALL_EXCEPT(excluded));
#else
    run run_epoch(3, excluded);
#endif
#ifdef WITH_TWO_LOST_DISKS
    run erase_disk(2);
    if
    :: run erase_disk(0)
    :: run erase_disk(1)
    :: run erase_disk(STANDBY)
    fi;
#else
    run restore_disk();
#endif
    excluded = 0
  }
}
