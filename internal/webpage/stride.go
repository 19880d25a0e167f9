package webpage

// CauseStride is the Cause.Summary of a slot between two consensus instances.
const CauseStride = "Refused, because the links or hosts cannot carry a consensus instance in every slot"
