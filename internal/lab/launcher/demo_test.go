package launcher

import (
	"errors"
	"io"
	"strings"
	"testing"
)

func TestDemoRejectsZeroStartTimeout(t *testing.T) {
	err := RunDemo(t.Context(), DemoOptions{ControllerCount: 3, Output: io.Discard})
	if _, isInputError := errors.AsType[InputError](err); !isInputError || !strings.Contains(err.Error(), "--start-timeout=0s") {
		t.Errorf("err=%v, expected an InputError that names --start-timeout=0s", err)
	}
}
