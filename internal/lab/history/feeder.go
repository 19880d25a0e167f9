package history

import "github.com/mistral-grid/gridpact/internal/protocol/model"

// Feeder holds the fields of KindFeederCommand, which sets Point, Command and Kilowatts,
// and of KindFeederState, which sets all but Command.
type Feeder struct {
	Point       uint8               `json:"point"`
	Command     model.FeederCommand `json:"command,omitzero"`
	IsOpen      bool                `json:"open,omitzero"`
	IsInhibited bool                `json:"inhibited,omitzero"`
	IsMetered   bool                `json:"metered,omitzero"`
	// Kilowatts is the load while the breaker is closed: the controller's value in a command, and the true one in a state.
	Kilowatts int32 `json:"kw"`
	// MeteredKilowatts is what the meter shows while the breaker is closed.
	MeteredKilowatts int32 `json:"metered_kw,omitzero"`
}
