// Package spec holds the Spin models of the protocol. Its tests run them.
package spec
