// Package overload decides how a controller and the cluster respond to slots that are late.
package overload
