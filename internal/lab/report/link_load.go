package report

import (
	"cmp"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// linkLoad is the number of datagrams offered to one direction of a link in one slot. The zero value is no load.
type linkLoad struct {
	controller        model.NodeID
	datagrams, budget int64
}

// keepFuller replaces l if other uses more of its budget, or as much with a lower controller ID. It reports whether it did.
func (l *linkLoad) keepFuller(other linkLoad) bool {
	isFuller := cmp.Or(cmp.Compare(other.datagrams*max(l.budget, 1), l.datagrams*max(other.budget, 1)), cmp.Compare(l.controller, other.controller)) > 0
	if isFuller {
		*l = other
	}
	return isFuller
}
