package acceptance_test

import (
	"fmt"
	"strings"
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/sim"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/network/wire"
)

func formatIDs(ids []model.NodeID) string { return strings.ReplaceAll(fmt.Sprint(ids), " ", ", ") }

func getSendTime(datagram *sim.TracedDatagram) time.Duration {
	return datagram.SentAt.Slot.GetStart() + datagram.SentAt.Offset
}

func describeDatagram(datagram *sim.TracedDatagram) string {
	return wire.Describe(datagram.Payload, getSendTime(datagram))
}

// findMessage returns the first message of type Message in datagram.
func findMessage[Message wire.Message](datagram *sim.TracedDatagram) (found Message, exists bool) {
	messages, _ := wire.Decode(datagram.Payload, getSendTime(datagram)) // A datagram that does not decode has no messages.
	for _, message := range messages {
		if found, exists = message.(Message); exists {
			break
		}
	}
	return found, exists
}

func hasMessage[Message wire.Message](datagram *sim.TracedDatagram) bool {
	_, exists := findMessage[Message](datagram)
	return exists
}

// isSentIn reports whether datagram was sent in the measured slots [first, end).
func isSentIn(datagram *sim.TracedDatagram, first, end int) bool {
	return !datagram.SentAt.IsWarmUp && datagram.SentAt.SlotIndex >= first && datagram.SentAt.SlotIndex < end
}
