/*
 * One change of the configuration with two rivals, as in internal/protocol/reconfig/epochs. The model assumes the property of chain.pml:
 * a slot derives from the newest timely slot, or from any later one. Controllers miss any decision, and learn the others at any time.
 *
 * Properties:
 * 1. All controllers commit the same configuration, and it is that of every timely slot of the new epoch.
 * 2. A coordinator can always get the configuration of its predecessor: by its hash from a holder, and without one from a controller that has committed it.
 * 3. A change that its origin reports as failed is never committed.
 *
 * Parameters: SLOTS, LOST_DISKS. Each BROKEN_ macro removes one rule.
 */
#include "goals.h"

#define HASH_DROPPED 1
#define RIVAL_STARTED_AFTER_ABANDONMENT 2

#define CONTROLLERS 3
#ifdef BROKEN_ONE_ACKNOWLEDGEMENT
#define READY_QUORUM 1
#else
#define READY_QUORUM 2
#endif

/* OLD and NEW are the stable stage of the two epochs. */
#define OLD 0
#define PREPARING 1
#define STARTING 2
#define NEW 3

/* In stage NEW, hash is a history variable. Slot 0 is timely and OLD. */
byte stage[SLOTS + 1], hash[SLOTS + 1], since[SLOTS + 1], ready_count[SLOTS + 1];
bool is_late[SLOTS + 1];
byte slot, newest_timely;

/* The synced disks, and the newest decision of each controller. */
byte pending[CONTROLLERS], committed[CONTROLLERS], observed[CONTROLLERS];
byte lost_count;

/* The origin of hash 1 has asked for the slots up to LAST_REQUESTED. That of hash 2 asks for all. */
#define LAST_REQUESTED 2
bool has_failed;

/* A history variable. */
byte first_committed;

byte base, anchor, id;

#define ANY_EQUALS(array, value) (array[0] == value || array[1] == value || array[2] == value)

inline select_index(variable, low, high) {
  variable = low;
  do
  :: variable < high -> variable++
  :: break
  od
}

#ifdef BROKEN_DRAFT_FOR_ANOTHER_BASE
#define IS_READY (ready_count[anchor] >= READY_QUORUM && stage[anchor] == stage[base])
#else
#define IS_READY (ready_count[anchor] >= READY_QUORUM && since[anchor] == since[base])
#endif

inline decide_slot() {
  select_index(base, newest_timely, slot);
  select_index(anchor, 0, slot);
  assert(stage[base] < STARTING || ANY_EQUALS(committed, hash[base]) || stage[base] == STARTING && ANY_EQUALS(pending, hash[base]));
  slot++;
  stage[slot] = stage[base]; hash[slot] = hash[base]; since[slot] = slot;
  if
  :: since[slot] = since[base]
  :: stage[base] == OLD && slot <= LAST_REQUESTED -> stage[slot] = PREPARING; hash[slot] = 1
  :: stage[base] == OLD -> stage[slot] = PREPARING; hash[slot] = 2
  :: stage[base] == PREPARING -> stage[slot] = OLD; hash[slot] = 0; since[slot] = 0
  :: (stage[base] == PREPARING || stage[base] == STARTING) && IS_READY -> stage[slot]++
  fi;
  if
  :: is_late[slot] = true
  :: newest_timely = slot;
     assert(stage[slot] < STARTING || first_committed == 0 || first_committed == hash[slot]);
     assert(stage[slot] >= STARTING || first_committed == 0)
  fi;
  CHECK_GOAL(HASH_DROPPED, stage[slot] == NEW);
  CHECK_GOAL(RIVAL_STARTED_AFTER_ABANDONMENT, stage[slot] == STARTING && !is_late[1] && hash[1] != 0 && hash[1] != hash[slot])
}

inline commit_configuration() {
  committed[id] = hash[anchor]; pending[id] = 0;
  assert(first_committed == 0 || first_committed == committed[id]);
  first_committed = committed[id];
  assert(!has_failed || first_committed != 1)
}

/* A controller learns a decision, and may complete its stage in time for the acknowledgement. */
inline observe_slot() {
  select_index(anchor, observed[id] + 1, slot);
  if
  :: !is_late[anchor] ->
     observed[id] = anchor;
     if
     :: stage[anchor] == PREPARING && committed[id] == 0 -> pending[id] = hash[anchor]; ready_count[anchor]++
#ifdef BROKEN_READY_BEFORE_SYNC
     :: stage[anchor] == PREPARING -> ready_count[anchor]++
#endif
     :: stage[anchor] == STARTING -> commit_configuration(); ready_count[anchor]++
#ifdef BROKEN_READY_WITHOUT_COMMIT
     :: stage[anchor] == STARTING && pending[id] == hash[anchor] -> ready_count[anchor]++
#endif
#ifdef BROKEN_PENDING_TAKEN_WITHOUT_HASH
     :: stage[anchor] == NEW && pending[id] != 0 -> assert(pending[id] == first_committed)
#endif
     :: else
     fi
#ifdef BROKEN_COMMIT_BY_LATE_SLOT
  :: is_late[anchor] && stage[anchor] == STARTING -> commit_configuration()
#endif
#ifdef BROKEN_FETCH_BY_LATE_SLOT
  :: is_late[anchor] && stage[anchor] == PREPARING -> pending[id] = hash[anchor]
#endif
  :: else
  fi
}

inline report_failure() {
#ifdef BROKEN_FAILURE_BEFORE_LAST_REQUEST
  select_index(anchor, 0, slot);
#else
  select_index(anchor, LAST_REQUESTED, slot);
#endif
#ifdef BROKEN_FAILURE_BY_LATE_SLOT
  has_failed = hash[anchor] != 1;
#else
  has_failed = hash[anchor] != 1 && !is_late[anchor];
#endif
  assert(!has_failed || first_committed != 1)
}

active proctype cluster() {
end:
  do
  :: atomic {
       select_index(id, 0, CONTROLLERS - 1);
       if
       :: slot < SLOTS && id == 0 -> decide_slot()
       :: observed[id] < slot -> observe_slot()
       :: lost_count < LOST_DISKS -> lost_count++; pending[id] = 0; committed[id] = 0
       :: !has_failed && slot >= LAST_REQUESTED && id == 0 -> report_failure()
       :: else
       fi;
       base = 0; anchor = 0; id = 0
     }
  od
}
