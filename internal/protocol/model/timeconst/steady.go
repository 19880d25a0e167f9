package timeconst

// SteadyAckPeriod is the longest period in slots of the acknowledgement rounds while slots are steady. It divides ConditionPeriod,
// and one round must be able to sum the counts of as many slots. journal/steady-bytes.md has the costs of other periods.
const SteadyAckPeriod = 4
