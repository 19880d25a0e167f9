// Package shedding turns proposals and operators' commands into the agreed output.
// It is pure: it has no clocks, goroutines or I/O. docs/policy.md describes the behavior.
//
// In each slot, every controller's Proposer builds an Offer, relays merge the offers, and the
// coordinators call Decide with the merged offer and the previous state. Each Proposer then
// observes the decided state, and repeats whatever the state does not reflect yet.
package shedding
