package launcher

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// StepDownTimeout is the start timeout of a size that can be followed by a smaller one.
const StepDownTimeout = 20 * time.Second

// RunSteppingDown calls run with controllerCount, and with half as many each time that the controllers do not become live.
func RunSteppingDown(controllerCount int, output io.Writer, run func(controllerCount int) error) error {
	for {
		err := run(controllerCount)
		notLive, isNotLive := errors.AsType[*notLiveError](err)
		if !isNotLive || controllerCount <= model.MinControllers {
			return err
		}
		controllerCount = roundControllerCount(controllerCount / 2)
		if _, err := fmt.Fprintf(output, "%d of %d controllers did not become live in time, so this machine cannot sustain them now. Stepping down to %d.\n",
			notLive.fencedCount, notLive.totalCount, controllerCount); err != nil {
			return err
		}
	}
}
