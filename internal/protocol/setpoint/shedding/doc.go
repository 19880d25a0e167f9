// Package shedding defines the voted output state, and the offers and censuses from which Decide computes it.
// It is pure: it has no clocks, goroutines or I/O. docs/policy.md describes the behavior.
//
// The state has one upper bound per site, with this invariant: a site's bound covers its confirmed holds. Offers and
// rounding raise bounds. Only a census of the sites' own statements, expiry or a command lowers them. A bound never
// raises the output. It only keeps the floor, which the offers of k sites have raised, from falling.
// Package requests is the site's part of these rules.
package shedding
