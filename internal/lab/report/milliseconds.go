package report

import (
	"encoding/json"
	"math"
	"strconv"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/timeutil"
)

// Milliseconds is a latency. It is +Inf, and null in JSON, for an event that never happened.
type Milliseconds float64

var (
	never      = Milliseconds(math.Inf(1))
	deadlineMs = convertDuration(model.DecisionDeadline)
)

func convertDuration(duration time.Duration) Milliseconds {
	return Milliseconds(timeutil.ConvertToMilliseconds(duration))
}

// IsFinite reports whether the event happened.
func (m Milliseconds) IsFinite() bool { return m != never }

// MarshalJSON implements json.Marshaler.
func (m Milliseconds) MarshalJSON() ([]byte, error) {
	if !m.IsFinite() {
		return []byte("null"), nil
	}
	return json.Marshal(float64(m))
}

// UnmarshalJSON implements json.Unmarshaler.
func (m *Milliseconds) UnmarshalJSON(text []byte) error {
	*m = never
	return json.Unmarshal(text, (*float64)(m))
}

func (m Milliseconds) String() string {
	if !m.IsFinite() {
		return "never"
	}
	return strconv.FormatFloat(float64(m), 'f', 1, 64) + " ms"
}
