/*
 * The quorums of one replica group, for one write, as in package requests. Member 0 is the site. Any member can restart with its
 * disk, an empty one or an old one. One that is down takes no step. With CHANGE, an incoming replica replaces member 1.
 *
 * Property: once the write is confirmed, the verified site has it, and so has one of any two verified replicas.
 * So every census that may lower the floor includes it, whether it is a hold or a withdrawal.
 *
 * It assumes that at most one disk is old, and that at most MEMBERS - 2 are old or empty, before all copies
 * are verified and synced again. An incoming replica that joins the group without a synced, verified copy counts as an empty disk.
 *
 * Parameters: MEMBERS, RESTARTS, LOST_DISKS, OLD_DISKS. Options: CHANGE, and RELEASE, which ends the
 * write, so that the next one begins. SHORTCUTS adds the rules for a site that is no holder, with which the write must be a hold
 * above 0 kW. They assume the property of holders.pml. FIRST_START begins with empty disks. Each BROKEN_ macro removes one rule.
 *
 * With UNSTORED, the site registers the write once it has synced it, and the property holds from then on. That assumes that no
 * disk is lost. If the state omits the write, it also assumes that one replica has synced it.
 */
#include "bits.h"
#include "goals.h"
#include "replicas.h"

#define STATED_BY_REPLICAS 1
#define VERIFIED_BY_DISKS 2
#define CONFIRMED_WITHOUT_SITE_DISK 3
#define STATED_BY_INCOMING_REPLICA 4
#define STATED_WITHOUT_VERIFICATION 5
#define VERIFIED_AS_UNUSED 6
#define REGISTRATION_ENDED 7

#define INCOMING MEMBERS
#define NEXT_MEMBERS (ALL_MEMBERS & ~BIT(1) | BIT(INCOMING))
#define GROUP (stage == SWITCHED -> NEXT_MEMBERS : ALL_MEMBERS)
#define PENDING_GROUP (stage == STABLE -> ALL_MEMBERS : NEXT_MEMBERS)

#ifdef FIRST_START
#define FIRST_VERIFIED 0
#else
#define FIRST_VERIFIED ALL_MEMBERS
#endif

mtype = { STABLE, PREPARING, SWITCHED, UNWRITTEN, PENDING, LISTED, OMITTED, CONFIRMED }
mtype stage = STABLE, write = UNWRITTEN;

/* Member masks. intact is the flag on each disk, and acknowledged holds the acknowledgements that have not expired. */
byte in_memory, on_disk, verified = FIRST_VERIFIED, intact = FIRST_VERIFIED, acknowledged, lacks_no_hold;
bool is_holder = true;
Answers answers[MEMBERS + 1];
byte restart_count, lost_count, old_count;
bool has_release;

/* Step arguments. They are 0 between steps. */
byte member, peer;

#ifdef BROKEN_NO_JOINT_QUORUM
#define IS_STORED HAS_WRITE_QUORUM(acknowledged & GROUP)
#else
#define IS_STORED (HAS_WRITE_QUORUM(acknowledged & GROUP) && HAS_WRITE_QUORUM(acknowledged & PENDING_GROUP))
#endif

#ifdef BROKEN_HOLDER_COUNTS_AS_UNUSED
#define IS_UNUSED (!HAS(in_memory, member))
#else
#define IS_UNUSED (!HAS(in_memory, member) && HAS(lacks_no_hold, member))
#endif

inline observe_no_hold() {
	SET_BIT(lacks_no_hold, member);
#ifndef BROKEN_NO_HOLD_SEEN_AT_THE_START
	/* maxConfirmationSlots. */
	acknowledged = (member == SITE -> acknowledged : acknowledged & ~BIT(member))
#endif
}

/* A certificate shows that a write quorum has the write. The site counts as one of its members. */
#ifdef BROKEN_REGISTRATION_ENDS_BEFORE_SYNC
#define MAY_END_REGISTRATION HAS_WRITE_QUORUM(in_memory | BIT(SITE))
#elif defined(BROKEN_REGISTRATION_ENDS_WITH_ONE_REPLICA)
#define MAY_END_REGISTRATION (on_disk > BIT(SITE))
#else
#define MAY_END_REGISTRATION HAS_WRITE_QUORUM(on_disk | BIT(SITE))
#endif

inline query_peer() {
	in_memory = in_memory | HAS(in_memory, peer) << member;
#ifndef BROKEN_ACKNOWLEDGEMENT_NEVER_EXPIRES
	/* Replicas.getFirstQueryTime. */
	acknowledged = (peer == SITE -> acknowledged : acknowledged & ~BIT(member));
#endif
	add_answer(member, peer);
	if
	:: HAS_ENOUGH_ANSWERS(member, GROUP) ->
		CHECK_GOAL(VERIFIED_BY_DISKS, write == CONFIRMED && old_count > 0 && !HAS_READ_QUORUM(answers[member].from_verified) && (answers[member].senders | BIT(member)) != GROUP);
		SET_BIT(verified, member); clear_answers(member)
	:: else
	fi
}

/* The site's restart would leave the write unconfirmed for good, so it is left out. */
inline restart_member() {
	restart_count++;
	if
	:: skip;
#ifdef BROKEN_EMPTY_DISK_FORGOTTEN
		SET_BIT(intact, member)
#endif
	:: lost_count < LOST_DISKS -> lost_count++; CLEAR_BIT(on_disk, member); CLEAR_BIT(intact, member)
	:: lost_count < LOST_DISKS && old_count < OLD_DISKS -> lost_count++; old_count++; CLEAR_BIT(on_disk, member); SET_BIT(intact, member)
	fi;
	in_memory = in_memory & (on_disk | ~BIT(member)); CLEAR_BIT(verified, member); clear_answers(member); CLEAR_BIT(lacks_no_hold, member)
}

inline advance_change() {
	if
	:: stage == STABLE ->
		stage = PREPARING;
#ifdef BROKEN_RELEASE_VERIFIES_LATER_COPY
		verified = verified | has_release << INCOMING
#endif
	:: stage == PREPARING && lost_count + !HAS(intact, INCOMING) <= LOST_DISKS ->
		stage = SWITCHED; lost_count = lost_count + !HAS(intact, INCOMING);
		CLEAR_BIT(in_memory, 1); CLEAR_BIT(on_disk, 1); CLEAR_BIT(verified, 1); CLEAR_BIT(intact, 1); CLEAR_BIT(acknowledged, 1);
		for (member : 0 .. MEMBERS) { clear_answers(member) }
	fi
}

inline release_requests() {
	has_release = true; write = UNWRITTEN; in_memory = 0; on_disk = 0; acknowledged = 0; verified = verified | GROUP;
	for (member : 0 .. MEMBERS) { clear_answers(member) }
}

#define STALE_MEMBERS ((verified | lacks_no_hold) & ~in_memory & GROUP)

inline check_statements() {
	assert(write != CONFIRMED || !MAY_STATE(STALE_MEMBERS));
#ifdef BROKEN_STALE_COPY_STATED
	assert(write != LISTED || !MAY_STATE(STALE_MEMBERS));
#else
	assert(write != LISTED || !HAS(STALE_MEMBERS, SITE));
#endif
#ifdef BROKEN_OMITTED_WRITE_STATED_BY_TWO
	assert(write != OMITTED || !MAY_STATE(STALE_MEMBERS));
#else
	assert(write != OMITTED || !HAS(STALE_MEMBERS, SITE) && COUNT_MEMBERS(STALE_MEMBERS) < MEMBERS - 1);
#endif
	CHECK_GOAL(STATED_WITHOUT_VERIFICATION, write == CONFIRMED && verified == 0 && MAY_STATE(lacks_no_hold));
	CHECK_GOAL(STATED_BY_REPLICAS, write == CONFIRMED && !HAS(verified, SITE) && MAY_STATE(verified) && (verified & ~in_memory) != 0);
	CHECK_GOAL(CONFIRMED_WITHOUT_SITE_DISK, write == CONFIRMED && restart_count == 0 && !HAS(on_disk, SITE));
	CHECK_GOAL(STATED_BY_INCOMING_REPLICA, write == CONFIRMED && stage == SWITCHED && (verified & in_memory) == BIT(INCOMING) && MAY_STATE(verified))
}

active proctype run_group() {
	do
	:: atomic {
		if
		:: write == UNWRITTEN -> write = PENDING; in_memory = BIT(SITE)
		:: write == PENDING && IS_STORED && is_holder -> write = CONFIRMED; acknowledged = 0
#ifdef SHORTCUTS
		:: write != CONFIRMED -> is_holder = !is_holder
#endif
#ifdef UNSTORED
		:: write == PENDING && HAS(on_disk, SITE) -> write = LISTED; acknowledged = 0
		:: write == LISTED && on_disk > BIT(SITE) -> write = OMITTED
		:: (write == LISTED || write == OMITTED) && MAY_END_REGISTRATION -> write = CONFIRMED; CHECK_GOAL(REGISTRATION_ENDED, on_disk != ALL_MEMBERS)
#endif
#ifdef CHANGE
		:: advance_change()
#endif
#ifdef RELEASE
		:: release_requests()
#endif
		:: select(member : 0 .. MEMBERS);
			member = (HAS(GROUP | PENDING_GROUP, member) -> member : SITE);
			if
			:: on_disk = on_disk | in_memory & BIT(member); intact = intact | verified & BIT(member)
#ifdef BROKEN_ACKNOWLEDGED_BEFORE_SYNC
			:: write == PENDING && HAS(in_memory, member) -> SET_BIT(acknowledged, member)
#else
			:: write == PENDING && HAS(on_disk, member) -> SET_BIT(acknowledged, member)
#endif
			:: restart_count < RESTARTS && (member != SITE || write != PENDING) -> restart_member()
#ifdef SHORTCUTS
			:: !is_holder -> observe_no_hold()
			:: !HAS(verified, member) && IS_UNUSED && COUNT_MEMBERS(answers[member].senders) == MEMBERS - 2 ->
				SET_BIT(verified, member); clear_answers(member); CHECK_GOAL(VERIFIED_AS_UNUSED, intact == 0)
#endif
			:: select(peer : 0 .. MEMBERS);
				if
				:: in_memory = in_memory | HAS(in_memory, peer) << member
				:: d_step { peer != member && HAS(GROUP, peer) && !HAS(verified, member) -> query_peer() }
				fi
			fi
		fi;
		skip;
		d_step { check_statements(); member = 0; peer = 0 }
	}
	od
}
