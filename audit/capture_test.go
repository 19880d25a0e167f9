package main

import (
	"slices"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

func TestKernelSamplesSeparateDatagramsExactlyAtTheSlotBoundary(t *testing.T) {
	const slot = Slot(7_200_000_001)
	boundary := slot.getStart()
	// The sends of different cores can enter the ring out of order.
	sendTimes := []Instant{boundary - 200*time.Microsecond, boundary, boundary - 1, boundary + 1, boundary + slotLength}
	source := &capture{ring: make([]byte, len(sendTimes)*captureFrameBytes), ringOffset: captureFrameBytes, datagramCounts: map[Slot]int64{}}
	for index, sentAt := range sendTimes {
		header := (*unix.Tpacket2Hdr)(unsafe.Pointer(&source.ring[index*captureFrameBytes]))
		*header = unix.Tpacket2Hdr{Status: unix.TP_STATUS_USER, Sec: uint32(sentAt / time.Second), Nsec: uint32(sentAt % time.Second)}
	}
	source.readFrames()
	source.readFrames()
	expected := []KernelSample{{Slot: slot - 1}, {Slot: slot, Datagrams: 2}, {Slot: slot + 1, Datagrams: 4}}
	if actual := source.listSamples(slot-1, slot+1); !slices.Equal(actual, expected) {
		t.Errorf("samples=%v, expected %v", actual, expected)
	}
}
