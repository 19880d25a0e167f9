# Decided and applied

The comments of `internal/protocol/shedding/withholding.go` and `restoration.go` state the rules.
