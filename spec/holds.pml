/*
 * Holds, end notices and one release, for any number of slots, with the rules of package shedding.
 * The subject controller has two sources: a relay, whose holds last until it writes a lower value,
 * and a second source that writes 0. A rival controller can propose anything for one slot.
 *
 * Properties:
 * 1. Silence never restores load: an applied output is at least the relay's applied proposal,
 *    until the relay lowers it or the release is first applied.
 * 2. Nothing is revived: once an applied slot has ended the relay's holds, only a new write brings one back.
 * 3. Progress: an informed proposer's offer ends its stale holds, and does not mask others after the release.
 * 4. A release that is reported as done is part of every later applied slot.
 *
 * chain.pml establishes what a base can be: the newest slot with an output, or a later value that
 * descends from it and has no output. Any offer, notice or decision can be lost. The subject can restart.
 * Slot numbers occur only in the comparison of the release marker with the first slot of the relay's
 * proposal, so a state stores the result of that comparison.
 *
 * Parameter: MAX_LOAD. Each BROKEN_ macro removes one rule.
 */
#include "bits.h"

#define ABSENT 255
#define RIVAL_LOAD (MAX_LOAD + 1)

typedef OutputState {
	byte holds;      /* mask of the relay's held loads */
	bool is_merged;  /* the holds were merged upward */
	bool is_release_newer; /* the release marker ends the relay's current proposal */
	bool has_receipt;
	byte output
}

#define COPY(target, source) target.holds = source.holds; target.is_merged = source.is_merged; \
	target.is_release_newer = source.is_release_newer; target.has_receipt = source.has_receipt; target.output = source.output
#define CLEAR(target) target.holds = 0; target.is_merged = false; target.is_release_newer = false; target.has_receipt = false; target.output = 0
#define IS_EQUAL(left, right) (left.holds == right.holds && left.is_merged == right.is_merged && \
	left.is_release_newer == right.is_release_newer && left.has_receipt == right.has_receipt)
#define EXCEEDS(holds, load) (((holds) >> ((load) + 1)) != 0)

/* unapplied is the newest value without an output. It equals applied if there is none. */
OutputState applied, unapplied, observed;

/* The subject's proposer. request is ABSENT until the relay's first write after a start. */
byte request = ABSENT;
bool is_standing, is_lowered, has_second_source, was_notice_sent;

bool is_release_submitted, is_release_reported;

/* History variables of the properties. */
byte last_write, owed_load;
bool does_write_precede_release, is_ended;

/* Step arguments and temporaries. They are 0 between steps. */
OutputState next;
byte load, offered_load, rival_load, ceiling, setpoint;
bool is_delivered, is_base_applied, is_releasing, has_won;

inline write_relay() {
	is_lowered = is_lowered || (request != ABSENT && load < request);
	request = load; is_standing = true; was_notice_sent = false;
	applied.is_release_newer = false; unapplied.is_release_newer = false; observed.is_release_newer = false;

	owed_load = (load < last_write -> 0 : owed_load);
	last_write = load;
	does_write_precede_release = false;
	is_ended = is_ended && load == 0
}

inline restart_subject() {
	request = ABSENT; is_standing = false; is_lowered = false; has_second_source = false; was_notice_sent = false;
	CLEAR(observed)
}

#ifdef BROKEN_RELEASED_PROPOSAL_OFFERED
#define IS_OFFERED is_standing
#else
#define IS_OFFERED (is_standing && !observed.is_release_newer)
#endif

inline build_offer() {
	offered_load = (is_delivered && IS_OFFERED -> request : ABSENT);
	ceiling = (observed.is_merged && is_lowered -> 0 : request);
#ifdef BROKEN_HOLD_OWNED_BY_CONTROLLER
	ceiling = (ceiling == ABSENT && has_second_source -> 0 : ceiling);
#endif
#ifdef BROKEN_RESTART_ENDS_HOLDS
	ceiling = (ceiling == ABSENT -> 0 : ceiling);
#endif
	ceiling = (ceiling != ABSENT && EXCEEDS(observed.holds, ceiling) -> ceiling : ABSENT);
#ifdef BROKEN_NOTICE_SENT_ONCE
	ceiling = (was_notice_sent -> ABSENT : ceiling);
	was_notice_sent = was_notice_sent || ceiling != ABSENT;
#endif
#ifdef BROKEN_NOTICE_BEHIND_MAXIMUM
	ceiling = (rival_load == RIVAL_LOAD -> ABSENT : ceiling);
#endif
	ceiling = (is_delivered -> ceiling : ABSENT);
	is_lowered = false
}

inline apply_notice() {
	if
	:: ceiling != ABSENT && EXCEEDS(next.holds, ceiling) ->
#ifdef BROKEN_NOTICE_WITHOUT_CEILING
		next.holds = 0;
#else
		next.holds = next.holds & (BIT(ceiling + 1) - 1);
#endif
#ifndef BROKEN_MERGED_HOLD_ENDED
		next.holds = next.holds | (next.is_merged && ceiling > 0 -> BIT(ceiling) : 0);
#endif
		next.is_merged = false
	:: else
	fi
}

inline apply_release() {
#ifndef BROKEN_NO_RECEIPT
	is_releasing = is_releasing && !next.has_receipt;
#endif
	if
	:: is_releasing -> next.holds = 0; next.is_merged = false; next.has_receipt = true; next.is_release_newer = true
	:: else
	fi
}

#ifdef BROKEN_STALE_OFFER_ACCEPTED
#define IS_ADMISSIBLE (!is_releasing)
#else
#define IS_ADMISSIBLE (!next.is_release_newer)
#endif

#ifdef BROKEN_HIGHER_HOLD_AS_SUBSTITUTE
#define HAS_SUBSTITUTE EXCEEDS(next.holds, setpoint)
#else
#define HAS_SUBSTITUTE next.is_merged
#endif

/* The relay wins a tie. A proposal of 0 is admissible after a release, and leaves no hold. */
inline select_setpoint() {
	has_won = offered_load != ABSENT && offered_load > 0 && rival_load != RIVAL_LOAD;
	setpoint = (has_won -> (IS_ADMISSIBLE -> offered_load : ABSENT) : (rival_load == ABSENT -> offered_load : rival_load));
	has_won = has_won && IS_ADMISSIBLE;
	if
	:: has_won && !HAS_SUBSTITUTE -> next.holds = (next.holds & ~(BIT(setpoint) - 1)) | BIT(setpoint)
#ifdef BROKEN_SINGLE_HOLD
	:: setpoint == RIVAL_LOAD -> next.holds = 0; next.is_merged = false
#endif
	:: else
	fi;
	if
	:: setpoint != ABSENT || is_releasing ->
		next.output = (setpoint == ABSENT -> 0 : setpoint);
		for (load : 1 .. MAX_LOAD) {
			next.output = (HAS(next.holds, load) -> MAX(next.output, load) : next.output)
		}
	:: else
	fi
}

inline check_progress() {
	if
	:: is_delivered && is_base_applied && IS_EQUAL(observed, applied) ->
		assert(request == ABSENT || !EXCEEDS(next.holds, request));
		assert(rival_load == ABSENT || is_releasing || setpoint != ABSENT)
	:: else
	fi
}

inline apply_slot() {
	if
	:: next.has_receipt && !applied.has_receipt ->
		owed_load = 0;
		is_ended = is_ended || does_write_precede_release
	:: else
	fi;
	owed_load = (has_won -> MAX(owed_load, setpoint) : owed_load);
	is_ended = is_ended || (last_write == 0 && next.holds == 0);
	assert(next.output >= owed_load);
	assert(!is_ended || next.holds == 0);
	assert(!is_release_reported || next.has_receipt);
	COPY(applied, next)
}

inline run_slot() {
	if
	:: COPY(next, applied); is_base_applied = true
	:: COPY(next, unapplied)
#ifdef BROKEN_BASE_OLDER_THAN_OUTPUT
	:: COPY(next, observed)
#endif
	fi;
	if :: rival_load = ABSENT :: rival_load = 0 :: rival_load = RIVAL_LOAD fi;
	if :: is_delivered = true :: skip fi;
	if :: is_releasing = is_release_submitted :: skip fi;
	d_step { build_offer(); apply_notice(); apply_release(); select_setpoint(); check_progress() }
	if
	:: next.holds != 0 -> next.holds = BIT(MAX_LOAD); next.is_merged = true
	:: skip
	fi;
	if
	:: apply_slot(); COPY(unapplied, next)
	:: COPY(unapplied, next)
	:: skip /* a later base need not include this slot */
	fi
}

#ifdef BROKEN_UNAPPLIED_SLOT_OBSERVED
#define SHOWS_RECEIPT unapplied.has_receipt
#else
#define SHOWS_RECEIPT applied.has_receipt
#endif

active proctype run_cluster() {
	do
	:: atomic {
		if
		:: run_slot()
		:: select(load : 0 .. MAX_LOAD); write_relay()
		:: is_standing = false /* the relay has stopped writing */
		:: has_second_source = true
		:: COPY(observed, applied)
		:: restart_subject()
#ifdef BROKEN_PERSISTED_PROPOSAL
		:: owed_load == 0 -> restart_subject(); request = MAX_LOAD; is_standing = true
#endif
		:: !is_release_submitted -> is_release_submitted = true; does_write_precede_release = true
		:: SHOWS_RECEIPT -> is_release_reported = true
		fi;
		CLEAR(next);
		load = 0; offered_load = 0; rival_load = 0; ceiling = 0; setpoint = 0;
		is_delivered = false; is_base_applied = false; is_releasing = false; has_won = false
	}
	od
}
