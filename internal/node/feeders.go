package node

import "github.com/mistral-grid/gridpact/internal/backend"

// GetFeederBackend implements backend.Backend. No site has feeders, because config.CheckSupported refuses them.
func (n *Node) GetFeederBackend() backend.FeederBackend { return nil }
