/*
 * Quorum arithmetic, and a table with one row of FIELDS values per acceptor.
 * No state refers to an acceptor by its index, so states that differ only in the order
 * of the rows are equivalent. sort_acceptors maps them to one state.
 */
#include "bits.h"

#define QUORUM (ACCEPTORS / 2 + 1)
#define SLACK (ACCEPTORS - QUORUM - MAX_FAULTS)
#define OLD_DISK_LIMIT MAX(SLACK, 1)

/* The extra row belongs to a controller that is not an acceptor. */
short table[(ACCEPTORS + 1) * FIELDS];
#define FIELD(row, field) table[(row) * FIELDS + (field)]

hidden byte row, field;
hidden short swap_value;

/* Sets result to the number of acceptors for which condition, an expression in row, holds. */
inline count_acceptors(result, condition) {
	result = 0;
	for (row : 0 .. ACCEPTORS - 1) {
		result = result + (condition)
	}
	skip
}

/* Call it inside d_step. */
inline sort_acceptors() {
	row = 1;
	do
	:: row >= ACCEPTORS -> break
	:: else ->
		field = 0;
		do
		:: field < FIELDS - 1 && FIELD(row - 1, field) == FIELD(row, field) -> field++
		:: else -> break
		od;
		if
		:: FIELD(row - 1, field) > FIELD(row, field) ->
			for (field : 0 .. FIELDS - 1) {
				swap_value = FIELD(row, field);
				FIELD(row, field) = FIELD(row - 1, field);
				FIELD(row - 1, field) = swap_value
			}
			row = MAX(row - 1, 1)
		:: else -> row++
		fi
	od;
	skip
}
