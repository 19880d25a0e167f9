package main

import (
	"encoding/binary"
	"reflect"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

func TestCaptureSeparatesDatagramsBySenderAndExactlyAtTheSlotBoundary(t *testing.T) {
	const slot, packetOffset = Slot(7_200_000_001), 80
	boundary := slot.getStart()
	// The sends of different cores can enter the ring out of order.
	sendTimes := []Instant{boundary - 200*time.Microsecond, boundary, boundary - 1, boundary + 1, boundary + slotLength}
	senders := []uint16{3, 3, 3, 4, 4}
	source := &capture{
		ring: make([]byte, len(sendTimes)*captureFrameBytes), ringOffset: captureFrameBytes,
		traffic: map[Slot]map[int]Traffic{}, boundaryOffsets: map[Slot]map[int]time.Duration{},
	}
	for index, sentAt := range sendTimes {
		frame := source.ring[index*captureFrameBytes:]
		*(*unix.Tpacket2Hdr)(unsafe.Pointer(&frame[0])) = unix.Tpacket2Hdr{
			Status: unix.TP_STATUS_USER, Sec: uint32(sentAt / time.Second), Nsec: uint32(sentAt % time.Second),
			Len: 100, Net: packetOffset,
		}
		binary.BigEndian.PutUint16(frame[packetOffset+sourcePortOffset:], basePort+senders[index])
	}
	source.readFrames()
	source.readFrames()
	expected := map[Slot]map[int]Traffic{slot - 1: {3: {2, 200}}, slot: {3: {1, 100}, 4: {1, 100}}, slot + 1: {4: {1, 100}}}
	if !reflect.DeepEqual(source.traffic, expected) {
		t.Errorf("traffic=%v, expected %v", source.traffic, expected)
	}
	expectedOffsets := map[Slot]map[int]time.Duration{slot: {3: 0, 4: 1}, slot + 1: {4: 0}}
	if !reflect.DeepEqual(source.boundaryOffsets, expectedOffsets) {
		t.Errorf("boundaryOffsets=%v, expected %v", source.boundaryOffsets, expectedOffsets)
	}
}
