package modbus

import (
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// N1043.
func TestPositionZeroWithdrawsTheLastPosition(t *testing.T) {
	for _, position := range []model.BreakerPosition{model.BreakerUnknown, model.BreakerOpen, model.BreakerClosed} {
		reading, err := decodeReading(0, []byte{0, 0, 0, 9, 0, byte(position)})
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "IsBreakerWithdrawn", reading.IsBreakerWithdrawn, position == model.BreakerUnknown)
	}
}
