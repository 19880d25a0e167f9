package model

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

// Limits and default of Cluster.AcceptorTimeout.
const (
	MinAcceptorTimeout     = time.Second
	MaxAcceptorTimeout     = 7 * 24 * time.Hour
	DefaultAcceptorTimeout = time.Hour
)

// Substitution states that Substitute holds the seat of Acceptor, whom the operator has named, in Cluster.Committee.
type Substitution struct{ Acceptor, Substitute NodeID }

// ReplacementRequest asks the driver of an engine for an automatic change of the committee. It is immutable.
type ReplacementRequest struct {
	// Base is the configuration in force.
	Base *Configuration
	// Dead holds the acceptors in force that have been absent for their timeout.
	Dead []NodeID
	// Returned holds the acceptors with a substitute that have been back for Cluster.AcceptorTimeout.
	Returned []NodeID
	// Unavailable holds the members that must not take a seat, and Unreliable those that take one only if no other can.
	// Both are ascending.
	Unavailable, Unreliable []NodeID
}

// GetDeclaredCommittee returns Committee as the operator has named it: with each substitute's acceptor in its seat.
func (c *Cluster) GetDeclaredCommittee() []NodeID {
	declared := slices.Clone(c.Committee)
	for _, substitution := range c.Substitutions {
		if seat := slices.Index(c.Committee, substitution.Substitute); seat >= 0 {
			declared[seat] = substitution.Acceptor
		}
	}
	return declared
}

// DropSubstitutions gives each seat back to its declared acceptor.
func (c *Cluster) DropSubstitutions() { c.Committee, c.Substitutions = c.GetDeclaredCommittee(), nil }

// ValidateAcceptorTimeout returns an error that names the configuration key if timeout is out of range.
func ValidateAcceptorTimeout(timeout time.Duration) error {
	err := checkDuration("acceptor_timeout_ms", timeout, MinAcceptorTimeout, MaxAcceptorTimeout)
	if err != nil && timeout != 0 {
		return fmt.Errorf("%w, or 0 to replace no acceptor", err)
	}
	return nil
}

func (c *Cluster) validateSubstitutions() error {
	if len(c.Substitutions) > 0 && c.AcceptorTimeout == 0 {
		return errors.New("substitutes is set, expected none with acceptor_timeout_ms=0")
	}
	isSubstitute := map[NodeID]bool{}
	for index, entry := range c.Substitutions {
		if index > 0 && entry.Acceptor <= c.Substitutions[index-1].Acceptor ||
			!c.IsMember(entry.Acceptor) || slices.Contains(c.Committee, entry.Acceptor) {
			return fmt.Errorf("substitutes has acceptor=%d, expected ascending members without a seat", entry.Acceptor)
		}
		if isSubstitute[entry.Substitute] || !slices.Contains(c.Committee, entry.Substitute) {
			return fmt.Errorf("substitutes has substitute=%d, expected one with exactly one seat", entry.Substitute)
		}
		isSubstitute[entry.Substitute] = true
	}
	return ValidateAcceptorTimeout(c.AcceptorTimeout)
}
