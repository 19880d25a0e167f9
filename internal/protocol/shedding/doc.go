// Package shedding defines the voted output state, and the offers and censuses from which Decide computes it.
// It is pure: it has no clocks, goroutines or I/O. docs/policy.md describes the behavior.
//
// The state does not list the standing requests. It has one floor, which k requests raise at once, and which
// only a census of all sites lowers. Package requests stores the requests, and states them in the census.
package shedding
