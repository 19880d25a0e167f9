/*
 * The value with which an absent site counts in a census while the state lists an unstored write of it, as in
 * shedding/holders.go and shedding/evidence.go. One source writes in order, and each write reaches any replicas.
 *
 * Once the list of the state overflows, it omits the write and registers no later one. The site then counts with MAX_LOAD.
 * The floor is the k-th highest value of distinct sites, so it is at least the true one if each site's value is.
 *
 * Property: that value covers the last write that is confirmed or registered, unless a later write has lowered it.
 *
 * It assumes the property of quorums.pml: the replicas that state are verified, so they have each write that they have acknowledged.
 * The site is unverified, so it publishes no version, and only a tombstone shows how new a copy is.
 *
 * Parameters: WRITES, MAX_LOAD. Each BROKEN_ macro removes one rule.
 */
#include "bits.h"
#include "goals.h"

#define STATED_BY_BOUND 1
#define CURRENT_BY_TOMBSTONE 2
#define OMITTED_WRITE_MISSED_BY_BOTH 3

#define REPLICAS 3

/* Writes are numbered from 1. copies holds the newest one of each replica. */
byte loads[WRITES + 1], write_count, protected_write, copies[REPLICAS];
/* The replicas that have adopted a later request of another source from a decision. */
byte adopters;
/* The entry of the state. listed_write is 0 if there is none. */
byte listed_write, bound;
bool is_omitted;

/* Step arguments. They are 0 between steps. */
byte first, second, stated, index;

#ifdef BROKEN_ADOPTED_REQUEST_ENDS_STALENESS
#define IS_STALE(replica) (copies[replica] < listed_write && !HAS(adopters, replica))
#else
#define IS_STALE(replica) (copies[replica] < listed_write)
#endif
#ifdef BROKEN_BOUND_WITH_ONE_REPLICA
#define MAY_STATE (first != second || IS_STALE(first))
#else
#define MAY_STATE (first != second)
#endif
#ifdef BROKEN_BOUND_REPLACES_RECORDS
#define BOUNDED_LOAD bound
#else
#define BOUNDED_LOAD MAX(stated, bound)
#endif
#ifdef BROKEN_BOUND_FALLS
#define NEXT_BOUND loads[write_count]
#else
#define NEXT_BOUND MAX(bound, loads[write_count])
#endif
#if defined(BROKEN_OMITTED_WRITE_STATED_BY_RECORDS)
#define OMITTED_LOAD stated
#elif defined(BROKEN_OMITTED_WRITE_KEEPS_BOUND)
#define OMITTED_LOAD MAX(stated, bound)
#else
#define OMITTED_LOAD MAX_LOAD
#endif

inline check_census() {
	stated = MAX(loads[copies[first]], loads[copies[second]]);
	CHECK_GOAL(STATED_BY_BOUND, IS_STALE(first) && bound > stated);
	CHECK_GOAL(CURRENT_BY_TOMBSTONE, bound > 0 && !IS_STALE(first) && !IS_STALE(second) && stated == 0);
	CHECK_GOAL(OMITTED_WRITE_MISSED_BY_BOTH, is_omitted && loads[protected_write] > stated);
	if
	:: is_omitted -> stated = OMITTED_LOAD
	:: else -> stated = (IS_STALE(first) || IS_STALE(second) -> BOUNDED_LOAD : stated)
	fi;
	index = protected_write;
	do
	:: index < write_count && loads[index] > stated -> index++
	:: else -> break
	od;
	assert(loads[index] <= stated)
}

active proctype run_group() {
	do
	:: atomic {
		select(first : 0 .. REPLICAS - 1);
		select(second : 0 .. REPLICAS - 1);
		if
		:: write_count < WRITES -> select(stated : 0 .. MAX_LOAD); write_count++; loads[write_count] = stated
		/* The site restarts without a write that no disk has. */
		:: write_count > 0 && MAX(MAX(copies[0], copies[1]), copies[2]) < write_count && protected_write < write_count -> loads[write_count] = loads[write_count - 1]
		:: copies[first] = write_count
		:: SET_BIT(adopters, first)
		:: first != second && copies[first] == write_count && copies[second] == write_count -> protected_write = write_count
		:: is_omitted = true
		/* An omitted list stands for every write that the site has synced. */
		:: is_omitted && loads[write_count] > 0 -> protected_write = write_count
		/* The omission ends when a write quorum has synced the site's record. */
		:: is_omitted && first != second && copies[first] == write_count && copies[second] == write_count -> is_omitted = false; listed_write = 0; bound = 0
		:: !is_omitted && loads[write_count] > 0 && listed_write < write_count ->
			bound = NEXT_BOUND; listed_write = write_count;
			if
			/* The site has synced the write. */
			:: protected_write = write_count
			:: skip
			fi
		:: !is_omitted && first != second && !IS_STALE(first) && !IS_STALE(second) -> listed_write = 0; bound = 0
		:: MAY_STATE -> check_census()
		fi;
		first = 0; second = 0; stated = 0; index = 0
	}
	od
}
