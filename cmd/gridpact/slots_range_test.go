package main

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

func TestExportUpToASlotOfAWrongClockNeedsAnExplicitEnd(t *testing.T) {
	const first, wrongSlot = 7_200_000_000, 11_000_000_000
	bounds := slotBounds{oldest: first, defaultLast: wrongSlot, newest: wrongSlot}
	if _, _, err := (slotRangeFlags{from: "set"}).resolveRange(&cobra.Command{}, first, 0, bounds); err == nil || !strings.Contains(err.Error(), "set --to") {
		t.Errorf("err=%v, expected the advice to set --to", err)
	}
	if _, last, err := (slotRangeFlags{from: "set", to: "set"}).resolveRange(&cobra.Command{}, first, wrongSlot, bounds); err != nil || last != wrongSlot {
		t.Errorf("last=%d err=%v, expected the whole range", last, err)
	}
}
