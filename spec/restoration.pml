/*
 * The output that equipment sees, while any slots go without a decision or without a mark.
 * Properties, for a controller that has every mark that the coordinators have, and any others:
 *   - a fall is at most one step, at least INTERVAL slots after the last fall, and at least MIN_HOLD slots after the last rise;
 *   - a rise to the highest load has had a request in the last MAX_REQUEST_AGE slots;
 *   - a run of withheld states ends within MAX_WAIT slots whose decisions and marks are on time.
 *
 * There is one source, whose hold is offered in any of the slots. A mark comes into force up to MAX_MARK_DELAY slots after its
 * slot is due. Its census lowers the floor, which requests.pml establishes, and has the controller's output. A step is one load.
 *
 * Parameters: DELAY, MAX_MARK_DELAY, LOADS, MIN_HOLD, INTERVAL. A duration of 0 turns its rule off. Each BROKEN_ macro removes one rule.
 */
#include "goals.h"
#define WITHHELD_RISE_APPLIED 1
#define UNAPPLIED_RISE_DROPPED 2
#define LOAD_RESTORED 3

#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define MAX(a, b) ((a) > (b) -> (a) : (b))

#define ARMED_SLOTS (MAX_MARK_DELAY + 1)
#define WINDOW (DELAY + MAX_MARK_DELAY + 1)
#define NO_MARK (DELAY + ARMED_SLOTS + 1)
#define MAX_REQUEST_AGE (3 * (DELAY + MAX_MARK_DELAY) + 2 * ARMED_SLOTS)
#define MAX_WAIT (2 * DELAY + 2)
#define HAS_POLICY (MIN_HOLD > 0 || INTERVAL > 0)

/* By age. peaks holds the highest hold or setpoint since that slot. */
bool is_decided[WINDOW], was_withheld[WINDOW];
byte outputs[WINDOW], peaks[WINDOW], stated_outputs[WINDOW];
/* The newest mark that the coordinators have. */
byte mark_age = NO_MARK, marked_output;
bool is_mark_applied;

/* The output state. Slots are ages. run_age is that of the first withheld state. */
byte base_age, floor, output, unapplied, rise_age = NO_MARK, step_age = NO_MARK;
bool is_rise_pending, is_step_pending, is_withheld;
byte run_age, timely_slot_count, requested;

/* The source, and what equipment has seen. request_age is that of the last hold of the highest load. */
byte hold, request_age, applied, applied_rise_age = MIN_HOLD, applied_fall_age = INTERVAL;
/* The ages of the applied slot and of the first unapplied rise, and whether the former is at most the latter. */
byte applied_age = WINDOW, unapplied_age;
bool is_applied_slot_newer;
/* A temporary, which is 0 between steps. */
byte index;

#ifdef BROKEN_TIMERS_RUN_WHILE_PENDING
#define HAS_ELAPSED(is_pending, age, duration) (is_pending -> age >= duration : age + DELAY >= duration)
#else
#define HAS_ELAPSED(is_pending, age, duration) (duration == 0 || !is_pending && age + DELAY >= duration)
#endif
#ifdef BROKEN_WITHHELD_STATE_APPLIED
#define MAY_APPLY true
#else
#define MAY_APPLY !was_withheld[index]
#endif
#ifdef BROKEN_WITHHELD_MARK_COUNTS
#define IS_MARK_APPLIED true
#else
#define IS_MARK_APPLIED !was_withheld[index]
#endif
#if defined(BROKEN_UNAPPLIED_RISE_KEPT)
#define IS_UNAPPLIED false
#elif defined(BROKEN_RISE_DROPPED_BEFORE_LAST_MARK)
#define IS_UNAPPLIED (is_withheld && mark_age < WINDOW && mark_age <= run_age)
#else
#define IS_UNAPPLIED (is_withheld && mark_age < WINDOW && run_age - mark_age >= DELAY + MAX_MARK_DELAY - 1)
#endif
#ifdef BROKEN_OLD_MARK_COUNTS
#define UNMARKED_RISE 0
#else
#define UNMARKED_RISE (mark_age > unapplied_age -> unapplied : 0)
#endif
#if defined(BROKEN_OUTPUT_NOT_STATED)
#define STATED_OUTPUT 0
#elif defined(BROKEN_OLD_OUTPUT_STATED)
#define STATED_OUTPUT (is_withheld && unapplied > 0 -> MIN(applied, output) : 0)
#else
#define STATED_OUTPUT (is_withheld && unapplied > 0 && is_applied_slot_newer -> MIN(applied, output) : 0)
#endif

inline advance_time() {
	index = WINDOW - 1;
	do
	:: index > 0 ->
		is_decided[index] = is_decided[index - 1]; was_withheld[index] = was_withheld[index - 1];
		outputs[index] = outputs[index - 1]; peaks[index] = peaks[index - 1]; stated_outputs[index] = stated_outputs[index - 1];
		index--
	:: else -> break
	od;
	is_decided[0] = false; was_withheld[0] = false; outputs[0] = 0; peaks[0] = 0; stated_outputs[0] = 0;
	mark_age = MIN(mark_age + 1, NO_MARK); base_age = MIN(base_age + 1, 2);
	is_mark_applied = is_mark_applied && mark_age < NO_MARK; marked_output = (is_mark_applied -> marked_output : 0);
	rise_age = MIN(rise_age + 1, NO_MARK); step_age = MIN(step_age + 1, NO_MARK);
	applied_rise_age = MIN(applied_rise_age + 1, MIN_HOLD); applied_fall_age = MIN(applied_fall_age + 1, INTERVAL);
	request_age = (hold == LOADS -> 0 : MIN(request_age + 1, MAX_REQUEST_AGE + 1));
	applied_age = MIN(applied_age + 1, WINDOW); unapplied_age = (unapplied > 0 -> MIN(unapplied_age + 1, WINDOW) : 0);
	is_applied_slot_newer = is_applied_slot_newer && unapplied > 0;
	run_age = (is_withheld -> MIN(run_age + 1, 2 * WINDOW) : 0)
}

/* index is the age of the marked slot. */
inline apply_slot() {
	applied_age = index; is_applied_slot_newer = is_applied_slot_newer || MAY_APPLY && unapplied > 0 && index <= unapplied_age;
	if
	:: MAY_APPLY && outputs[index] > applied ->
		assert(outputs[index] < LOADS || request_age <= MAX_REQUEST_AGE);
		applied = outputs[index]; applied_rise_age = 0
	:: MAY_APPLY && outputs[index] < applied ->
		assert(applied_rise_age >= MIN_HOLD && applied_fall_age >= INTERVAL && (INTERVAL == 0 || outputs[index] == applied - 1));
		CHECK_GOAL(LOAD_RESTORED, outputs[index] == 0);
		applied = outputs[index]; applied_fall_age = 0
	:: else
	fi
}

inline learn_mark() {
	mark_age = index; is_mark_applied = IS_MARK_APPLIED; marked_output = (is_mark_applied -> outputs[index] : 0)
}

inline observe_progress() {
	if
	:: is_mark_applied ->
		if
		:: unapplied == 0 -> unapplied_age = MIN(mark_age - 1, WINDOW); is_applied_slot_newer = applied_age < mark_age
		:: else
		fi;
		unapplied = (is_rise_pending -> MAX(UNMARKED_RISE, output - MIN(output, marked_output)) : 0);
		if
		:: is_rise_pending && mark_age <= rise_age -> is_rise_pending = false; rise_age = 0
		:: else
		fi;
		if
		:: is_step_pending && mark_age <= step_age -> is_step_pending = false; step_age = 0
		:: else
		fi
	:: else
	fi;
	unapplied = (mark_age < WINDOW -> MIN(unapplied, output - MIN(output, stated_outputs[mark_age])) : unapplied);
	if
	:: IS_UNAPPLIED ->
		CHECK_GOAL(UNAPPLIED_RISE_DROPPED, unapplied > 0 && floor == 0);
		output = output - unapplied; unapplied = 0
	:: else
	fi
}

inline advance_output() {
	if
	:: floor > output ->
		unapplied_age = (unapplied > 0 -> unapplied_age : 0); is_applied_slot_newer = is_applied_slot_newer && unapplied > 0;
		unapplied = unapplied + floor - output; output = floor; is_rise_pending = true; rise_age = 0
	:: floor < output && HAS_ELAPSED(is_rise_pending, rise_age, MIN_HOLD) && HAS_ELAPSED(is_step_pending, step_age, INTERVAL) ->
		index = (INTERVAL > 0 -> 1 : output - floor);
		output = output - index; unapplied = unapplied - MIN(unapplied, index);
		is_step_pending = INTERVAL > 0; step_age = (INTERVAL > 0 -> 0 : NO_MARK)
	:: else
	fi;
	if
	:: !HAS_POLICY || output == 0 -> is_rise_pending = false; rise_age = NO_MARK; unapplied = 0
	:: else
	fi
}

inline update_withholding(setpoint) {
	if
	:: mark_age == NO_MARK -> is_withheld = true; requested = 0
	:: else ->
		requested = MAX(MAX(requested, setpoint), (mark_age < WINDOW -> peaks[mark_age] : 0));
		CHECK_GOAL(WITHHELD_RISE_APPLIED, is_withheld && output <= requested && setpoint == 0 && output > applied)
	fi;
	if
	:: !is_withheld || HAS_POLICY && unapplied == 0 || output <= MAX(requested, setpoint) ->
		is_withheld = false; run_age = 0; timely_slot_count = 0; requested = 0
	:: else -> timely_slot_count = (base_age == 1 && mark_age == DELAY -> timely_slot_count + 1 : 0); assert(timely_slot_count <= MAX_WAIT)
	fi
}

inline decide_slot(setpoint) {
	observe_progress();
	for (index : 1 .. WINDOW - 1) { peaks[index] = (is_decided[index] -> MAX(peaks[index], setpoint) : 0) }
	floor = MAX((mark_age < WINDOW -> MIN(floor, peaks[mark_age]) : floor), setpoint);
	advance_output();
	update_withholding(setpoint);
	is_decided[0] = true; was_withheld[0] = is_withheld; outputs[0] = output; peaks[0] = hold; stated_outputs[0] = STATED_OUTPUT; base_age = 0; index = 0
}

active proctype run_slots() {
	do
	:: atomic {
		select(hold : 0 .. LOADS);
		d_step { advance_time() }
		select(index : DELAY .. WINDOW);
		if
		:: index < WINDOW && index < mark_age && index <= applied_age && is_decided[index] ->
			if
			:: index < applied_age -> d_step { apply_slot() }
			:: else
			fi;
			if
			:: d_step { learn_mark() }
			:: skip
			fi
		:: else
		fi;
		if
		:: d_step { decide_slot(hold) }
		:: d_step { decide_slot(0) }
		:: index = 0
		fi;
		printf("hold=%d mark_age=%d applied=%d is_decided=%d floor=%d output=%d unapplied=%d is_withheld=%d\n", hold, mark_age, applied, is_decided[0], floor, output, unapplied, is_withheld);
		hold = 0
	}
	od
}
