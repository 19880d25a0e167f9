/*
 * The horizon and the floor, for one arbitrary slot S.
 * Property: a controller that promised, voted or coordinated in S never does so again
 * after a restart. consensus.pml assumes this.
 *
 * Horizons and floors are only compared with S and combined with max, so each is one
 * bit: "at least S". Any acceptor may store a horizon of at least S at any time, which
 * covers every clock. A report that only stores a horizon is non-binding.
 *
 * Controllers 0..ACCEPTORS-1 are acceptors. Controller ACCEPTORS only coordinates.
 * A read takes the fewest replies that the engine accepts. Without slack, an acceptor needs one more because its own disk is never current,
 * and the other controller because it confirms its floor.
 *
 * Parameters: ACCEPTORS, MAX_FAULTS, RESTARTS, LOST_DISKS. Without CLOCK_GUARD the clocks
 * contribute nothing. With it, the committee's clock reaches S once and never goes back.
 * With FAULTS_WITHOUT_RESTART, a write can fail, and a controller's time can go back to slots that it has forgotten.
 * Each BROKEN_ macro removes one rule.
 */

/* Fields of a controller. Each restart starts a read, numbered from 1. */
#define STORED 0           /* the horizon on disk is at least S */
#define REPORTED 1         /* it has ever reported a horizon of at least S */
#define READ 2             /* the read in progress, or 0 if it has a floor */
#define FLOOR_COVERS 3     /* the floor, or the maximum read so far, is at least S */
#define ACTED 4            /* one of the three constants below */
#define ANSWERED 5         /* mask of the reads in progress that it answered with a horizon below S */
#define ANSWERED_RECOVERING 6 /* the subset answered during its own read */
#define WRITTEN 7          /* the horizon in memory is at least S */
#define FIELDS 8

#define NEVER 0
#define SINCE_START 1
#define BEFORE_START 2

#include "committee.h"

#define OWN(field) FIELD(controller, field)

byte restart_count, lost_disk_count;
bool clock_reached_slot;
bool any_acted; /* acting changes no other state, so one arbitrary controller acts */

/* Step arguments and temporaries. They are 0 between steps. */
byte controller, acceptor, reporter_count, reply_count, recovering_count;

/* A decision and a coordinator's message each prove no more than this. */
#define HORIZON_ON_QUORUM (reporter_count >= QUORUM)

#ifdef BROKEN_BINDING_ABOVE_HORIZON
#define MAY_BIND OWN(REPORTED)
#else
#define MAY_BIND HORIZON_ON_QUORUM
#endif

#if defined(CLOCK_GUARD) && !defined(BROKEN_ACTING_BEFORE_SLOT)
#define CLOCK_PERMITS clock_reached_slot
#else
#define CLOCK_PERMITS true
#endif

#if defined(BROKEN_PLAIN_READ_QUORUM)
#define READ_QUORUM QUORUM
#elif defined(BROKEN_QUORUM_RAISED_BY_RECOVERING)
#define READ_QUORUM (QUORUM + MIN(recovering_count, SLACK))
#elif defined(BROKEN_NO_RAISE_WITHOUT_SLACK)
#define READ_QUORUM (QUORUM + SLACK)
#elif defined(BROKEN_NO_RAISE_OUTSIDE_COMMITTEE)
#define READ_QUORUM (QUORUM + (controller < ACCEPTORS -> OLD_DISK_LIMIT : SLACK))
#else
#define READ_QUORUM (QUORUM + OLD_DISK_LIMIT)
#endif

inline report_horizon() {
#if defined(BROKEN_NO_REWRITE_AFTER_FAILURE)
	OWN(STORED) = !OWN(WRITTEN);
#elif !defined(BROKEN_REPORT_BEFORE_SYNC)
	OWN(STORED) = true;
#endif
	OWN(WRITTEN) = true;
	OWN(REPORTED) = true
}

inline act_in_slot() {
	assert(OWN(ACTED) != BEFORE_START);
	OWN(ACTED) = SINCE_START;
	any_acted = true
}

/* Guard.ExcludeThrough covers S only if the controller's horizon does, as it must once the controller has acted. */
inline forget_slot() {
	OWN(ACTED) = BEFORE_START;
#ifndef BROKEN_FORGOTTEN_SLOT_NOT_EXCLUDED
	OWN(FLOOR_COVERS) = true
#endif
}

inline discard_replies() {
	for (row : 0 .. ACCEPTORS - 1) {
		FIELD(row, ANSWERED) = FIELD(row, ANSWERED) & ~BIT(OWN(READ));
		FIELD(row, ANSWERED_RECOVERING) = FIELD(row, ANSWERED_RECOVERING) & ~BIT(OWN(READ))
	}
	skip
}

inline restart_controller() {
	d_step {
		discard_replies();
		restart_count++;
		OWN(READ) = restart_count;
		OWN(FLOOR_COVERS) = false;
		OWN(ACTED) = (OWN(ACTED) == NEVER -> NEVER : BEFORE_START)
	}
	if
	:: skip
	:: OWN(STORED) && lost_disk_count < LOST_DISKS -> lost_disk_count++; OWN(STORED) = false
	fi;
	OWN(WRITTEN) = OWN(STORED)
}

/* A recovering acceptor answers from its disk too, and the reader's own disk is one reply. */
inline read_horizon() {
	select(acceptor : 0 .. ACCEPTORS - 1);
	skip;
	d_step {
		if
		:: FIELD(acceptor, WRITTEN) -> OWN(FLOOR_COVERS) = true; discard_replies() /* they cannot lower the maximum */
		:: else ->
			SET_BIT(FIELD(acceptor, ANSWERED), OWN(READ));
#ifdef BROKEN_QUORUM_RAISED_BY_RECOVERING
			FIELD(acceptor, ANSWERED_RECOVERING) = FIELD(acceptor, ANSWERED_RECOVERING) | (FIELD(acceptor, READ) -> BIT(OWN(READ)) : 0)
#endif
		fi
	}
}

inline set_floor() {
	d_step {
		discard_replies();
		OWN(READ) = 0;
#ifdef CLOCK_GUARD
		OWN(FLOOR_COVERS) = OWN(FLOOR_COVERS) || clock_reached_slot
#endif
	}
}

active proctype run_cluster() {
	do
	:: atomic {
		select(controller : 0 .. ACCEPTORS);
		skip;
		d_step {
			count_acceptors(reporter_count, FIELD(row, REPORTED));
			count_acceptors(reply_count, HAS(FIELD(row, ANSWERED), OWN(READ)));
			count_acceptors(recovering_count, HAS(FIELD(row, ANSWERED_RECOVERING), OWN(READ)))
		}
		if
		:: controller < ACCEPTORS && !OWN(STORED) -> report_horizon()
		:: !OWN(READ) && !OWN(FLOOR_COVERS) && MAY_BIND && CLOCK_PERMITS && (!any_acted || OWN(ACTED) != NEVER) -> act_in_slot()
		:: restart_count < RESTARTS -> restart_controller()
		:: OWN(READ) && !OWN(FLOOR_COVERS) -> read_horizon()
		:: OWN(READ) && (OWN(FLOOR_COVERS) || reply_count >= READ_QUORUM) -> set_floor()
#ifdef FAULTS_WITHOUT_RESTART
		:: controller < ACCEPTORS && !OWN(WRITTEN) -> OWN(WRITTEN) = true
		:: OWN(ACTED) == SINCE_START -> forget_slot()
#endif
#ifdef CLOCK_GUARD
		:: clock_reached_slot = true
#endif
		:: else
		fi;
		d_step {
			controller = 0; acceptor = 0; reporter_count = 0; reply_count = 0; recovering_count = 0;
			sort_acceptors()
		}
	}
	od
}
