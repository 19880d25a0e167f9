// Package shedding turns proposals and operators' commands into the agreed output.
// It is pure: it has no clocks, goroutines or I/O. See docs/policy.md.
package shedding
