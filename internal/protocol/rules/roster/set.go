package roster

import "github.com/mistral-grid/gridpact/internal/protocol/model"

// Set is an ascending, immutable list of controllers.
type Set = model.NodeSet

// NewSet is model.NewNodeSet.
func NewSet(ids []model.NodeID) Set { return model.NewNodeSet(ids) }
