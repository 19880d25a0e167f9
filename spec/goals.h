/* Reachability checks. With GOAL set to one of a model's goals, the search fails as soon as that goal's condition holds. */
#ifdef GOAL
#define CHECK_GOAL(goal, condition) assert(!(GOAL == goal && (condition)))
#else
#define CHECK_GOAL(goal, condition) skip
#endif
